"""What the kernel has counted of the data sent on a TCP socket."""

import socket
import struct
from typing import NamedTuple

# Of struct tcp_info: tcpi_total_retrans, tcpi_bytes_acked, tcpi_data_segs_out, tcpi_busy_time and tcpi_dsack_dups.
_TCP_INFO_FORMAT = struct.Struct("=100xI16xQ28xI8xQ40xI")


class SendCounters(NamedTuple):
    byte_count: int = 0  # Acknowledged by the peer.
    busy_us: int = 0  # The time with unacknowledged data.
    segment_count: int = 0
    lost_count: int = 0  # Retransmitted segments, less those that the peer received twice.


def read_send_counters(sock: socket.socket) -> SendCounters | None:
    """Return None if sock is closed, if its peer is on this host, or if the kernel lacks the counters."""
    try:
        if sock.getsockname()[0] == sock.getpeername()[0]:
            return None
        info = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO_FORMAT.size)
        retransmitted_count, byte_count, segment_count, busy_us, duplicate_count = _TCP_INFO_FORMAT.unpack(info)
    except (OSError, struct.error):
        return None
    return SendCounters(byte_count, busy_us, segment_count, retransmitted_count - duplicate_count)
