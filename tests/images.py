"""Builds small image archives from this machine's programs."""

import gzip
import io
import json
import platform
import re
import shutil
import subprocess
import tarfile
from functools import cache
from hashlib import sha256
from pathlib import Path

MEDIA_TYPE_PREFIX = "application/vnd.oci.image"


def create_tar(entries):
    """A value is a file's bytes, a symbolic link's target, a tuple of a hard link's target, or a directory's mode."""
    with tarfile.open(fileobj=(stream := io.BytesIO()), mode="w") as archive:
        for name, value in entries.items():
            member = tarfile.TarInfo(name)
            member.mode, member.mtime = 0o755, 1_600_000_000
            match value:
                case bytes():
                    member.size = len(value)
                case str():
                    member.type, member.linkname = tarfile.SYMTYPE, value
                case (target,):
                    member.type, member.linkname = tarfile.LNKTYPE, target
                case int():
                    member.type, member.mode = tarfile.DIRTYPE, value
            archive.addfile(member, io.BytesIO(value) if member.size else None)
    return stream.getvalue()


@cache
def create_base_layer():
    programs = [shutil.which(name) for name in ("bash", "cat", "ls")]
    libraries = set(re.findall(r"(/\S+) \(0x", subprocess.check_output(["ldd", *programs], text=True)))
    entries = {f"usr/bin/{Path(path).name}": Path(path).read_bytes() for path in programs}
    return create_tar(entries | {"bin": "/usr/bin"} | {path[1:]: Path(path).read_bytes() for path in sorted(libraries)})


def create_image(layers, archive_format="docker", environment=()):
    """Return an archive of the tar files in layers."""
    configuration = {
        "architecture": {"x86_64": "amd64", "aarch64": "arm64"}[platform.machine()],
        "os": "linux",
        "config": {"Env": list(environment)},
        "rootfs": {"type": "layers", "diff_ids": [f"sha256:{sha256(layer).hexdigest()}" for layer in layers]},
    }
    if archive_format == "docker":
        files = {f"{index}/layer.tar": layer for index, layer in enumerate(layers)}
        manifest = [{"Config": "config.json", "RepoTags": ["test:latest"], "Layers": list(files)}]
        return create_tar(files | {"config.json": encode_json(configuration), "manifest.json": encode_json(manifest)})
    files = {"oci-layout": encode_json({"imageLayoutVersion": "1.0.0"})}

    def add_blob(media_type, data):
        files[f"blobs/sha256/{(digest := sha256(data).hexdigest())}"] = data
        return {"mediaType": f"{MEDIA_TYPE_PREFIX}.{media_type}", "digest": f"sha256:{digest}", "size": len(data)}

    manifest = {
        "schemaVersion": 2,
        "config": add_blob("config.v1+json", encode_json(configuration)),
        "layers": [add_blob("layer.v1.tar+gzip", gzip.compress(layer, 1, mtime=0)) for layer in layers],
    }
    index = {"schemaVersion": 2, "manifests": [add_blob("manifest.v1+json", encode_json(manifest))]}
    return create_tar(files | {"index.json": encode_json(index)})


def encode_json(value):
    return json.dumps(value).encode()
