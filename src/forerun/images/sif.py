"""Converts Apptainer's SIF files to Docker archives, so that workers know only one kind of image."""

import hashlib
import io
import json
import os
import stat
import struct
import subprocess
import tarfile
import tempfile
from pathlib import Path

from forerun.images.archive import SIF_LABEL, zstd
from forerun.images.cache import provide_archive
from forerun.programs import find_program

_MAGIC_OFFSET, _MAGIC = 32, b"SIF_MAGIC\0"
_HEADER = struct.Struct("<88xqq")  # The count and the offset of the descriptors.
_DESCRIPTOR = struct.Struct("<i?12xqq168xii2s374x")  # Type, is used, offset, size, filesystem, purpose, architecture.
_PARTITION_TYPE = 0x4004
_SQUASHFS = 1
_PRIMARY_PURPOSE, _OVERLAY_PURPOSE = 2, 4
_ARCHITECTURES = {b"02": "amd64", b"04": "arm64"}
_PROCESS_CONFIGURATION = {
    "Env": ["PATH=/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"],
    "Entrypoint": ["/.singularity.d/runscript"],
    "Labels": {SIF_LABEL: "true"},
}


def is_sif_file(path: Path) -> bool:
    with open(path, "rb") as file:
        return os.pread(file.fileno(), len(_MAGIC), _MAGIC_OFFSET) == _MAGIC


def convert_sif_file(path: Path, digest: bytes) -> Path:
    """Return the archive for the file whose SHA-256 is digest. Raises OSError and ValueError."""
    return provide_archive(f"sif-{digest.hex()}", lambda archive: _write_archive(path, digest, archive))


def _write_archive(path: Path, digest: bytes, archive_path: Path) -> None:
    offset, architecture = _find_root_partition(path)
    with tempfile.TemporaryDirectory(dir=archive_path.parent) as directory:
        root, layer_path = Path(directory, "root"), Path(directory, "layer")
        _extract_partition(path, offset, root)
        if _hash_file(path) != digest.hex():
            raise ValueError("it changed while it was read")
        _write_layer(root, layer_path)
        with zstd.open(layer_path) as layer:
            layer_digest = hashlib.file_digest(layer, "sha256").hexdigest()
        root_filesystem = {"type": "layers", "diff_ids": [f"sha256:{layer_digest}"]}
        configuration = json.dumps(
            {"architecture": architecture, "os": "linux", "config": _PROCESS_CONFIGURATION, "rootfs": root_filesystem}
        ).encode()
        configuration_name, layer_name = hashlib.sha256(configuration).hexdigest(), _hash_file(layer_path)
        manifest = json.dumps([{"Config": configuration_name, "Layers": [layer_name]}]).encode()
        with tarfile.open(archive_path, "w") as archive, open(layer_path, "rb") as file:
            archive.addfile(_create_member("manifest.json", len(manifest)), io.BytesIO(manifest))
            archive.addfile(_create_member(configuration_name, len(configuration)), io.BytesIO(configuration))
            archive.addfile(_create_member(layer_name, layer_path.stat().st_size), file)


def _find_root_partition(path: Path) -> tuple[int, str]:
    """Return its offset and its architecture."""
    with open(path, "rb") as file:
        try:
            count, offset = _HEADER.unpack(file.read(_HEADER.size))
            file.seek(offset)
            descriptors = [_DESCRIPTOR.unpack(file.read(_DESCRIPTOR.size)) for _ in range(count)]
        except struct.error:
            raise ValueError("it is not a complete SIF file") from None
    partitions = {each[5]: each for each in descriptors if each[:2] == (_PARTITION_TYPE, True)}
    root = partitions.get(_PRIMARY_PURPOSE)
    if not root or root[4] != _SQUASHFS or _OVERLAY_PURPOSE in partitions:
        raise ValueError("a SIF file must have an unencrypted SquashFS root and no overlay, as from `apptainer build`")
    _, _, offset, size, _, _, architecture = root
    if offset + size > path.stat().st_size:
        raise ValueError("it is not a complete SIF file")
    return offset, _ARCHITECTURES.get(architecture, f"SIF architecture {architecture.decode()}")


def _extract_partition(path: Path, offset: int, root: Path) -> None:
    program = find_program("unsquashfs", "squashfs-tools>=4.5")
    options = ["-quiet", "-no-progress", "-no-xattrs", "-offset", str(offset), "-dest", str(root), "-excludes"]
    process = subprocess.run(
        [program, *options, path, "dev/*"], stdin=subprocess.DEVNULL, capture_output=True, text=True, umask=0
    )
    if process.returncode:
        raise ValueError(f"unsquashfs exited with status {process.returncode}: {process.stderr.strip()[-500:]}")


def _write_layer(root: Path, layer_path: Path) -> None:
    """Equal trees give equal tar files, whoever has extracted them."""

    def normalize_member(member: tarfile.TarInfo) -> tarfile.TarInfo:
        if member.isdir() or member.isreg():  # The entry is read next, whatever its mode in the image.
            os.chmod(root / member.name, member.mode | (stat.S_IRWXU if member.isdir() else stat.S_IRUSR))
        member.mtime, member.uid, member.gid, member.uname, member.gname = int(member.mtime), 0, 0, "", ""
        return member

    with zstd.open(layer_path, "wb") as file, tarfile.open(fileobj=file, mode="w|") as layer:
        layer.add(root, ".", filter=normalize_member)


def _create_member(name: str, size: int) -> tarfile.TarInfo:
    member = tarfile.TarInfo(name)
    member.size = size
    return member


def _hash_file(path: Path) -> str:
    with open(path, "rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()
