"""The TLS files of etcd, which the operator may renew while the store runs."""

import asyncio
import ssl
from contextlib import suppress
from functools import cache
from typing import NoReturn

from forerun.config import EtcdCredentials
from forerun.errors import ClusterUnavailableError
from forerun.net.expiry import parse_expiry_time
from forerun.net.tls import RENEWAL_POLL_INTERVAL_S


@cache
def get_client_context(credentials: EtcdCredentials) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    _load_files(credentials, context)
    return context


def read_expiry_time(credentials: EtcdCredentials) -> float:
    """Return 0 if a file is unusable, because etcd reads its certificate again for every connection."""
    with suppress(OSError, ValueError):
        return parse_expiry_time(credentials.ca_file.read_text(), credentials.certificate_file.read_text())
    return 0


async def follow_files(credentials: EtcdCredentials) -> NoReturn:
    """Keep the client context current. Raises once the CA changes, which etcd reads only at its start."""
    loaded: list[bytes] = []
    while True:
        with suppress(OSError):
            paths = credentials.ca_file, credentials.certificate_file, credentials.key_file
            if (contents := [await asyncio.to_thread(path.read_bytes) for path in paths]) != loaded:
                _load_files(credentials, ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT))  # Fails while they are being copied.
                _load_files(credentials, get_client_context(credentials))
                if loaded and contents[0] != loaded[0]:
                    raise ClusterUnavailableError(f"{credentials.ca_file} was renewed")
                loaded = contents
        await asyncio.sleep(RENEWAL_POLL_INTERVAL_S)


def _load_files(credentials: EtcdCredentials, context: ssl.SSLContext) -> None:
    context.load_verify_locations(credentials.ca_file)
    context.load_cert_chain(credentials.certificate_file, credentials.key_file)
