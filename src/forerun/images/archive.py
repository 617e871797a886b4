"""The images in an archive and the entries of their layers, checked against their digests."""

import bz2
import gzip
import hashlib
import io
import lzma
import os
import re
import shutil
import sys
import tarfile
import tempfile
import zlib
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import IO, Any, NamedTuple, Self, TypeVar

from msgspec import DecodeError, Struct, json

from forerun.machine import ARCHITECTURE

if sys.version_info >= (3, 14):
    from compression import zstd as zstd
else:
    from backports import zstd as zstd

T = TypeVar("T")

SHELL_PATHS = ("/bin/bash", "/usr/bin/bash", "/usr/local/bin/bash")
MISSING_SHELL_MESSAGE = f"a command is a bash script, and the image has none of {', '.join(SHELL_PATHS)}"
SIF_LABEL = "forerun.sif"  # Marks the conversion of a SIF file.

_WHITEOUT_PREFIX = ".wh."
_OPAQUE_WHITEOUT = ".wh..wh..opq"
_TAG_ANNOTATIONS = ("io.containerd.image.name", "org.opencontainers.image.ref.name")
_NAMED_DIGEST = re.compile(r"(?:^|[/:])([0-9a-f]{64}|[0-9a-f]{128})(?:\.json)?\Z")
_ARCHIVE_BUFFER_BYTES = 1 << 16
_DECOMPRESSORS: dict[bytes, Callable[[IO[bytes]], Any]] = {
    b"\x1f\x8b": gzip.open,
    b"\x28\xb5\x2f\xfd": zstd.open,
    b"\xfd7zXZ": lzma.open,
    b"BZh": bz2.open,
}
_FORMAT_ERRORS = (tarfile.TarError, EOFError, zlib.error, gzip.BadGzipFile, lzma.LZMAError, zstd.ZstdError)


class _Descriptor(Struct):
    digest: str
    annotations: dict[str, str] = {}

    @property
    def path(self) -> str:
        if not _NAMED_DIGEST.search(self.digest):
            raise ValueError(f"{self.digest!r} is no SHA-256 or SHA-512 digest")
        return f"blobs/{self.digest.replace(':', '/')}"


class _Manifest(Struct):
    """An OCI image manifest, or an index of manifests."""

    manifests: list[_Descriptor] = []
    config: _Descriptor | None = None
    layers: list[_Descriptor] = []


class _DockerManifest(Struct, rename="pascal"):
    config: str
    layers: list[str]
    repo_tags: list[str] | None = None


class ProcessConfiguration(Struct, rename="pascal", frozen=True):
    env: list[str] | None = None
    entrypoint: list[str] | None = None
    user: str | None = None
    working_dir: str | None = None
    labels: dict[str, Any] | None = None

    def list_entrypoint(self) -> list[str]:
        """`ENTRYPOINT [""]` removes the entry point of a base image."""
        program, *arguments = self.entrypoint or [""]
        if "/" in program:  # A command has another working directory.
            program = os.path.join("/", self.working_dir or "", program)
        return [program, *arguments] if program else []


class _RootFilesystem(Struct, frozen=True):
    diff_ids: list[str] = []  # The digest of each uncompressed layer.


class _Configuration(Struct):
    architecture: str = ""  # Like os, it is empty if crane has built the image from nothing.
    variant: str = ""
    os: str = ""
    config: ProcessConfiguration | None = None
    rootfs: _RootFilesystem = _RootFilesystem()


class ArchivedImage(NamedTuple):
    architecture: str
    variant: str
    id: bytes  # SHA-256 of the configuration, which names the layers by digest.
    tag: str
    process: ProcessConfiguration
    layers: list[tuple[str, str]]  # The member's name, and the digest of its uncompressed content.


class LayerEntry(NamedTuple):
    path: str  # Absolute and normalized. Of a whiteout: the path that it hides, or whose entries it hides.
    member: tarfile.TarInfo
    content: IO[bytes] | None  # Of a regular file, until the next entry is read.
    is_whiteout: bool
    is_opaque: bool


class _LayerReader(io.RawIOBase):
    """Hashes and counts the bytes of file. They are followed by the final padding, which some writers omit."""

    def __init__(self, file: IO[bytes]) -> None:
        self.hasher = hashlib.sha256()
        self.byte_count = 0
        self._file = file
        self._padding = io.BytesIO(bytes(tarfile.RECORDSIZE))

    def read(self, size: int = -1) -> bytes:
        self.hasher.update(data := self._file.read(size))
        self.byte_count += len(data)
        return data or self._padding.read(size)


class _StrictMember(tarfile.TarInfo):
    """Only two zero blocks end a layer. By default, tarfile takes any invalid header for the end."""

    @classmethod
    def fromtarfile(cls, archive: tarfile.TarFile) -> Self:
        try:
            return super().fromtarfile(archive)
        except tarfile.HeaderError as error:
            is_zero_block = isinstance(error, tarfile.EOFHeaderError)  # type: ignore[attr-defined]
            if is_zero_block and archive.fileobj and not any(archive.fileobj.read(tarfile.BLOCKSIZE)):
                raise
            raise tarfile.ReadError(f"invalid header at offset {archive.offset}") from None


class ImageArchive:
    """The methods raise ValueError for a malformed or damaged archive."""

    def __init__(self, archive: tarfile.TarFile) -> None:
        self._archive = archive
        self._members = {os.path.normpath(member.name): member for member in archive}

    def list_images(self) -> dict[str, ArchivedImage]:
        """Return the Linux image for each architecture. Of several variants, the most widely usable is taken."""
        if "manifest.json" in self._members:
            manifests = self._decode_member("manifest.json", list[_DockerManifest])
        elif "index.json" in self._members:
            manifests = list(self._walk_index())
        else:
            raise ValueError("it contains neither index.json nor manifest.json")
        images: dict[str, ArchivedImage] = {}
        for image in sorted(filter(None, map(self._read_image, manifests)), key=lambda each: each.variant):
            first = images.setdefault(image.architecture, image)
            if first.variant == image.variant and first.id != image.id:
                raise ValueError(f"it holds several images for {image.architecture}; expected 1")
        if not images:
            raise ValueError("it holds 0 images for Linux; expected 1")
        return images

    def read_layer(self, name: str, digest: str) -> Iterator[LayerEntry]:
        """Yield the entries of a layer. They count only if no ValueError follows the last."""
        try:
            reader = _LayerReader(_decompress_file(self._open_member(name)))
            content_end = 0
            with tarfile.open(fileobj=reader, mode="r|", bufsize=_ARCHIVE_BUFFER_BYTES, tarinfo=_StrictMember) as layer:
                for member in layer:
                    directory, _, base_name = (path := normalize_member_path(member.name)).rpartition("/")
                    is_whiteout, is_opaque = base_name.startswith(_WHITEOUT_PREFIX), base_name == _OPAQUE_WHITEOUT
                    if is_whiteout:
                        hidden_name = "" if is_opaque else base_name.removeprefix(_WHITEOUT_PREFIX)
                        path = normalize_member_path(f"{directory}/{hidden_name}")
                    content = layer.extractfile(member) if member.isreg() else None
                    content_end = member.offset_data + (_get_stored_size(member) if member.isreg() else 0)
                    yield LayerEntry(path, member, content, is_whiteout, is_opaque)
            while reader.read(_ARCHIVE_BUFFER_BYTES):
                pass
            if content_end > reader.byte_count:
                raise tarfile.ReadError("it is not a complete tar archive")
        except _FORMAT_ERRORS as error:
            raise ValueError(f"the layer {name!r} with digest {digest} is damaged: {error}") from None
        _check_digest(name, reader.hasher.hexdigest(), digest.removeprefix("sha256:"))

    def _walk_index(self) -> Iterator[_DockerManifest]:
        """An archive may list platforms whose blobs it lacks."""
        tags, pending = {"index.json": ""}, ["index.json"]
        for path in pending:
            manifest = self._decode_member(path, _Manifest)
            layers = [layer.path for layer in manifest.layers]
            if manifest.config and manifest.config.path in self._members:
                yield _DockerManifest(manifest.config.path, layers, [tags[path]])
            for child in manifest.manifests:
                if child.path in self._members and child.path not in tags:
                    tags[child.path] = next(filter(None, map(child.annotations.get, _TAG_ANNOTATIONS)), tags[path])
                    pending.append(child.path)

    def _read_image(self, manifest: _DockerManifest) -> ArchivedImage | None:
        configuration = self._decode_member(manifest.config, _Configuration)
        if configuration.os not in ("", "linux") or configuration.architecture == "unknown":  # Such as an attestation.
            return None
        if len(digests := configuration.rootfs.diff_ids) != len(manifest.layers):
            raise ValueError(f"{manifest.config!r} has {len(digests)} digests for {len(manifest.layers)} layers")
        return ArchivedImage(
            configuration.architecture or ARCHITECTURE,
            configuration.variant,
            hashlib.sha256(self._open_member(manifest.config).read()).digest(),
            next(iter(manifest.repo_tags or ()), ""),
            configuration.config or ProcessConfiguration(),
            list(zip(manifest.layers, digests, strict=True)),
        )

    def _decode_member(self, name: str, value_type: type[T]) -> T:
        try:
            return json.decode(self._open_member(name).read(), type=value_type)
        except DecodeError as error:
            raise ValueError(f"{name!r} is malformed: {error}") from None

    def _open_member(self, name: str) -> IO[bytes]:
        """A member that is named after a digest must have it."""
        try:
            file = self._archive.extractfile(self._members[os.path.normpath(name)])
        except (KeyError, RecursionError):
            file = None
        if not isinstance(file, io.BufferedReader):
            raise ValueError(f"the archive lacks {name!r}")
        if match := _NAMED_DIGEST.search(name):
            _check_digest(name, hashlib.file_digest(file, f"sha{4 * len(match[1])}").hexdigest(), match[1])
            file.seek(0)
        return file


@contextmanager
def open_archive(path: Path, temporary_directory: Path | None = None) -> Iterator[ImageArchive]:
    """A compressed archive is first decompressed into a temporary file, because its members are read in any order."""
    with ExitStack() as files:
        file: IO[bytes] = files.enter_context(open(path, "rb"))
        try:
            if (content := _decompress_file(file)) is not file:
                shutil.copyfileobj(
                    content, file := files.enter_context(tempfile.TemporaryFile(dir=temporary_directory))
                )
                file.seek(0)
            yield ImageArchive(files.enter_context(tarfile.open(fileobj=file, mode="r:")))
        except _FORMAT_ERRORS:
            raise ValueError("it is not a complete tar archive") from None


def normalize_member_path(name: str) -> str:
    """Return "" for the root directory, or else an absolute path."""
    if ".." in (names := name.split("/")):
        raise ValueError(f"the path {name!r} in a layer contains '..'")
    return "".join(f"/{each}" for each in names if each not in ("", "."))


def _get_stored_size(member: tarfile.TarInfo) -> int:
    extents: Any = member.sparse  # (offset, size) pairs, which typeshed declares as bytes.
    return member.size if extents is None else sum(size for _, size in extents)


def _decompress_file(file: IO[bytes]) -> IO[bytes]:
    header = file.read(8)
    file.seek(0)
    return next((decompress(file) for magic, decompress in _DECOMPRESSORS.items() if header.startswith(magic)), file)


def _check_digest(name: str, actual: str, expected: str) -> None:
    if actual != expected:
        raise ValueError(f"{name!r} is damaged: it has the digest {actual}; expected {expected}")
