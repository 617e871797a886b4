"""Fixtures for a real registry on loopback, and for a private cache of images."""

import subprocess

import pytest

from forerun.cluster.ports import is_port_free, reserve_ports
from forerun.host_cache import get_cache_root
from forerun.programs import find_program
from tests.harness.support import wait_until
from tests.images import create_base_layer, create_image, create_tar


@pytest.fixture(scope="session")
def crane():
    return find_program("crane", "crane")


@pytest.fixture
def image_cache(tmp_path, monkeypatch):
    (host_cache := get_cache_root()).mkdir(parents=True, exist_ok=True)
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    get_cache_root().parent.mkdir(parents=True)
    get_cache_root().symlink_to(host_cache)  # Only the images need an empty cache.
    return tmp_path / "cache/forerun/images"


@pytest.fixture
def push_image(tmp_path, monkeypatch, crane, image_cache):
    """A function that pushes an image with the given /release to a private registry, and returns its reference."""
    monkeypatch.setenv("PATH", str(crane.parent), prepend=":")
    (port,) = reserve_ports(tmp_path, 1)

    def push(release, has_bash=True, programs=()):
        layers = [create_base_layer("mkdir", *programs)] * has_bash + [create_tar({"release": release})]
        image = create_image(layers, Entrypoint=["/absent"])
        (archive := tmp_path / "image.tar").write_bytes(image)
        subprocess.check_call([crane, "push", archive, reference := f"127.0.0.1:{port}/lab/tool:1"])
        return reference

    with subprocess.Popen([crane, "registry", "serve", f"--address=127.0.0.1:{port}"]) as registry:
        wait_until(lambda: not is_port_free(port))
        yield push
        registry.kill()
