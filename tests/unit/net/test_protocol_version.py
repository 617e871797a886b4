"""Nodes with different messages must refuse each other."""

import importlib
import pkgutil
import re
from hashlib import sha256

import msgspec

import forerun
from forerun.net.handshake import PROTOCOL_VERSION

# Never edit the digest of a released version. Raise PROTOCOL_VERSION, and add a line.
DIGESTS_BY_VERSION = {
    2: "df8fc99a3d4e85d5",
    3: "dbf28407d0005e89",
    4: "0d70de9a747e9bdf",
}


def list_message_types():
    """Return every struct of the packages and modules that define messages, which includes the replies."""
    types = []
    for info in pkgutil.walk_packages(forerun.__path__, "forerun."):
        if re.fullmatch(
            r"forerun\.(messages\..*|(sink|blobs|store)\.(\w+\.)?(\w*protocol|commands|messages))", info.name
        ):
            members = vars(importlib.import_module(info.name)).values()
            types += [each for each in members if isinstance(each, type) and issubclass(each, msgspec.Struct)]
    return sorted(set(types) - {msgspec.Struct}, key=lambda each: (each.__module__, each.__name__))


def test_version_changes_with_the_messages():
    descriptions = [re.sub(r" at 0x\w+", "", repr(msgspec.inspect.type_info(each))) for each in list_message_types()]
    assert len(descriptions) > 100
    assert DIGESTS_BY_VERSION[PROTOCOL_VERSION] == sha256("".join(descriptions).encode()).hexdigest()[:16]
