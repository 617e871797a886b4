# Transport: TLS for small frames

All figures come from one shared 32-core VM with other work running (load average 4-16; 50-66 for the link test),
Python 3.11, OpenSSL 3.0 and loopback. Compare the rows of one table, not absolute values.

## The problem

A scheduler exchanges small frames with 600 to 1,000 workers. Earlier measurements gave 48-69k request/reply pairs per
CPU-second without TLS and 14-15k with uvloop's TLS, so the TLS layer, not the scheduling logic, would set the limit.

## Options

`experiments/transport/compare.py`: an echo server with 600 connections and 200-byte frames. The table has its CPU time
per received frame, kernel included: the median and range of 5 alternating runs.

| Transport | 1 frame, 1 reply | 4 frames, 1 reply | Memory per connection |
| --- | --- | --- | --- |
| uvloop's TLS transport | 73 µs (63-97) | 34 µs (32-40) | 40 KiB |
| Non-blocking `ssl.SSLSocket` with `add_reader` | 43 µs (40-45) | 20 µs (17-23) | 36 KiB |
| Plain socket with `add_reader`, `ssl.SSLObject` on memory BIOs | 37 µs (36-51) | 14 µs (12-15) | 37 KiB |

The plan was `SSLSocket`, because it has the fewest Python calls. But its `read` returns one TLS record, and the only way
to learn that no other is waiting is a failed read and an exception. It therefore either takes one frame per connection
per loop iteration, which lets a backlog grow when iterations are long, or pays for that exception. With memory BIOs one
`recv` takes everything that has arrived, and `pending` says when to stop.

**Choice: memory BIOs.** With single frames their range overlaps that of `SSLSocket`; with bursts they clearly win. A wrong
guess: uvloop's per-connection buffers were expected to cost much resident memory, and they do not. Even the best row
costs tens of microseconds, so putting more records in a frame matters more than this choice.

A `MemoryBIO` never shrinks, so large frames pass through it in 64 KiB segments.

## Connection storms

`experiments/transport/storm.py`: 1,000 connections dial one listener at once. Ranges of 3 runs.

| Handshake steps per loop iteration | All connected | Longest loop iteration |
| --- | --- | --- |
| 1,000 | 5.1-5.7 s | 3,800-4,200 ms |
| 16 (chosen) | 4.1-5.9 s | 42-71 ms |
| 4 | 5.3-6.1 s | 15-41 ms |

The guess was 1 ms for a handshake with P-256 keys. It is 4-5 ms here, so without a limit a scheduler would be silent for
seconds, long enough to be taken for dead. The limit counts cryptographic steps, not open handshakes: with the latter, a
few paused peers would hold every permit. 16 rather than 4, because a busy scheduler has few iterations a second.

## Cut links and paused peers

`experiments/transport/link_failure.py`: a fault of 45 s, with keepalive probes from 8 s and `TCP_USER_TIMEOUT` of 12 s. One run.

| Fault | Traffic | Closed after | Connected again, after the fault ended |
| --- | --- | --- | --- |
| Cut | None | 10.2 s | 0.9 s |
| Cut | 1 kB/s | 12.1 s | 0.1 s |
| Pause | None, or 1 kB/s | Stayed open | |
| Pause | 1 MB/s | 13.0 s | At once |

The aim was that a paused peer's connection always stays open. The last row misses it, because Linux applies the user
timeout to a closed receive window too. That is kept: it bounds what queues for a paused peer, and a reconnection
reconciles state anyway.

## The rules in 0.5.0

### Connections

| Event | Behaviour |
| --- | --- |
| A link is cut, or a host loses power | The connection closes after about 12 s. Nodes redial with jittered pauses of at most 1 s. |
| A link is slow | No request to a node times out while part of a frame arrives there, or from there. |
| A peer is paused | The connection stays open, unless the peer's receive buffer stays full for 12 s. |
| A peer has another protocol version | The connection is refused, and the log names both versions. |
| A frame is malformed or exceeds 64 MiB | That connection closes. Schedulers and workers send a longer message in fragments. |
