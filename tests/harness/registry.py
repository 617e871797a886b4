"""Fixtures for a real registry on loopback, and for a private cache of images."""

import subprocess

import pytest
from platformdirs import user_cache_path

from forerun.cluster.ports import is_port_free, reserve_ports
from forerun.programs import find_program
from tests.harness.support import wait_until
from tests.images import create_base_layer, create_image, create_tar


@pytest.fixture(scope="session")
def crane():
    return find_program("crane", "crane")


@pytest.fixture
def image_cache(tmp_path, monkeypatch):
    """An empty cache of images. The rest of the cache stays shared, above all the other tests' port reservations."""
    shared_cache = user_cache_path("forerun")
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    private_cache = user_cache_path("forerun", ensure_exists=True)
    for name in ("hosts", "programs"):
        (shared_cache / name).mkdir(parents=True, exist_ok=True)
    for name in ("hosts", "programs", "ports"):
        (private_cache / name).symlink_to(shared_cache / name)
    return private_cache / "images"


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
