"""A segment stream: a blocking connection on a node's usual port. See journal/segment-streams.md.

It begins with SEGMENT_MARKER, by which the listener tells it from an RPC connection. Mutual TLS follows. The server
then answers each SEGMENT_REQUEST with exactly those bytes, unchecked, or closes the connection.
"""

import struct

from msgspec import Struct

from forerun.net.tls import Credentials, Role

SEGMENT_MARKER = b"\1"  # No TLS record starts with it.
SEGMENT_REQUEST = struct.Struct(">32sQI")  # The digest, the offset and the size.
STREAM_TIMEOUT_S = 5.0  # Either side closes a connection that is idle or stalled for this long.


class FetchSegment(Struct, array_like=True):
    """A datagram to a decryptor. It answers with one byte once the segment is in the shared memory, or else exits."""

    credentials: Credentials
    server_role: Role
    address: str
    request: bytes
    memory_offset: int
