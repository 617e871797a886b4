"""What a store and a receiver send each other."""

from msgspec import Struct

from forerun.net.tls import Credentials


class ReceiverConfig(Struct):
    """The receiver's stdin, as JSON."""

    credentials: Credentials
    descriptor: int  # Of the stream's socket, from which the token has been read.
    directory: str  # Receives each file, under its digest in hexadecimal.
    token: bytes
    next_address: str | None  # Of the store to which the stream is passed on.


class ReceiverReport(Struct):
    """A line of JSON on the receiver's stdout: the digest of a complete and checked file, or why the receiver exits."""

    digest: bytes = b""
    error: str = ""
