"""Builds small image archives from this machine's programs."""

import gzip
import io
import json
import re
import shutil
import subprocess
import tarfile
from functools import cache
from hashlib import sha256
from pathlib import Path

from forerun.machine import ARCHITECTURE

MEDIA_TYPE_PREFIX = "application/vnd.oci.image"


def create_tar(entries):
    """A value is a file's bytes, a link's target (in a tuple for a hard link), a directory's mode or None (device)."""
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
                case None:
                    member.type, member.devmajor, member.devminor = tarfile.CHRTYPE, 1, 3
                case int():
                    member.type, member.mode = tarfile.DIRTYPE, value
            archive.addfile(member, io.BytesIO(value) if member.size else None)
    return stream.getvalue()


@cache
def create_base_layer(*other_programs):
    programs = [shutil.which(name) for name in ("bash", "cat", "ls", *other_programs)]
    libraries = set(re.findall(r"(/\S+) \(0x", subprocess.check_output(["ldd", *programs], text=True)))
    entries = {f"usr/bin/{Path(path).name}": Path(path).read_bytes() for path in programs}
    return create_tar(entries | {"bin": "/usr/bin"} | {path[1:]: Path(path).read_bytes() for path in sorted(libraries)})


def create_image(layers, archive_format="docker", tag="test:latest", architectures=(ARCHITECTURE,), **process):
    """Return an archive of the tar files in layers. process has fields such as Env. OCI may have several platforms."""

    def encode_configuration(architecture):
        rootfs = {"type": "layers", "diff_ids": [f"sha256:{sha256(layer).hexdigest()}" for layer in layers]}
        return encode_json({"architecture": architecture, "os": "linux", "config": process, "rootfs": rootfs})

    if archive_format == "docker":
        files = {f"{index}/layer.tar": layer for index, layer in enumerate(layers)}
        manifest = encode_json([{"Config": "config.json", "RepoTags": [tag], "Layers": list(files)}])
        return create_tar(files | {"config.json": encode_configuration(*architectures), "manifest.json": manifest})
    files = {"oci-layout": encode_json({"imageLayoutVersion": "1.0.0"})}

    def add_blob(media_type, data):
        files[f"blobs/sha256/{(digest := sha256(data).hexdigest())}"] = data
        return {"mediaType": f"{MEDIA_TYPE_PREFIX}.{media_type}", "digest": f"sha256:{digest}", "size": len(data)}

    def add_manifest(architecture):
        manifest = {
            "schemaVersion": 2,
            "config": add_blob("config.v1+json", encode_configuration(architecture)),
            "layers": [add_blob("layer.v1.tar+gzip", gzip.compress(layer, 0, mtime=0)) for layer in layers],
        }
        return add_blob("manifest.v1+json", encode_json(manifest)) | {"platform": {"architecture": architecture}}

    # The index also lists a platform that was not saved, and an attestation.
    manifests = [{"digest": f"sha256:{'0' * 64}"}, *map(add_manifest, ["unknown", *architectures])]
    platforms = add_blob("index.v1+json", encode_json({"schemaVersion": 2, "manifests": manifests}))
    index = {"schemaVersion": 2, "manifests": [platforms | {"annotations": {"io.containerd.image.name": tag}}]}
    return create_tar(files | {"index.json": encode_json(index)})


def encode_json(value):
    return json.dumps(value).encode()
