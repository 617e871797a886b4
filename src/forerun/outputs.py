"""Task outputs as they travel between nodes, and their digests."""

from collections.abc import Iterable
from hashlib import sha256

from msgspec import Struct

DIGEST_BYTES = 32
MAX_INLINE_BYTES = 4096
SYNTHETIC_FILE_NAME = "output"
OMITTED_DIGEST = bytes(DIGEST_BYTES)  # Stands for an omitted input in the input digest of a commit record.
SKIPPED_OUTPUT = b"skipped"  # The output of a skipped task. It is shorter than any other output, or any file listing.
SKIPPED_DIGEST = sha256(SKIPPED_OUTPUT).digest()


class OutputFile(Struct, array_like=True, frozen=True, gc=False):
    """One regular file of an output, or an empty directory, whose path ends in "/" and whose data is empty."""

    path: str
    digest: bytes
    size: int
    executable: bool = False
    data: bytes | None = None  # The content if it travels inline; otherwise it is a blob addressed by digest.

    @property
    def is_directory(self) -> bool:
        return self.path.endswith("/")


def create_directory_entry(path: str) -> OutputFile:
    """Return the entry of the empty directory at path, which is given without a final "/"."""
    return OutputFile(f"{path}/", sha256().digest(), 0, data=b"")


class FileSet(Struct, array_like=True, frozen=True):
    """A command's output, or a synthetic output above DispatchEntry.inline_bytes.

    At most that many bytes of content are inline over all files.
    """

    files: list[OutputFile]  # Sorted by path.
    task_id: str  # Consumers see the files under inputs/<task_id>/.
    synthetic: bool = False
    sources: list[str] = []  # Blob addresses of the workers that hold the files, in order of preference.

    def list_blob_digests(self) -> list[bytes]:
        return [file.digest for file in self.files if file.data is None]


Output = bytes | FileSet


def compute_output_digest(output: Output) -> bytes:
    """Return the digest that audits compare: SHA-256 of synthetic bytes, or of a command's file listing."""
    if isinstance(output, bytes):
        return sha256(output).digest()
    if output.synthetic:
        return _check_file_digest(output.files[0])
    return compute_listing_digest((file.path, _check_file_digest(file), file.executable) for file in output.files)


def _check_file_digest(file: OutputFile) -> bytes:
    """Return file.digest, or a digest that fails the audit if the inline content does not match it."""
    if file.data is None or sha256(file.data).digest() == file.digest:
        return file.digest
    return sha256(file.digest + file.data).digest()


def compute_listing_digest(files: Iterable[tuple[str, bytes, bool]]) -> bytes:
    """Return the digest of (path, digest, executable) entries, which must be sorted by path."""
    entries = (path.encode() + bytes([0, executable]) + digest for path, digest, executable in files)
    return sha256(b"".join(entries)).digest()


def combine_input_digests(digests: Iterable[bytes]) -> bytes:
    """Return the *input digest* of an execution from the digests of its inputs, in order."""
    return sha256(b"".join(digests)).digest()
