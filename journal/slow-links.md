# Slow links

## The problem

On 903259a, submitting eight 6 MB files at 10 Mbit/s failed after 27 s with "no reply to ProbeServer within 3.75 s". The probe shared its
connection with up to 16 MiB of chunks, which take 13 s at that rate. Two more timeouts measured the link instead of the peer: a partial
upload expired after 120 s without a chunk, and the uploads of a deleted job's restore after 60 s.

## Options

| Option | Verdict |
| --- | --- |
| Longer timeouts, or a smaller window | They only move the rate at which it fails, and the first delays failover. |
| Probes on a connection of their own | They still wait in the bottleneck's queue. It also doubles the handshakes between stores and 600 workers. |
| Probes jump the sender's queue | They still wait behind the socket's buffer and the frame in progress. |
| Count TCP acknowledgements as progress | A paused process's kernel acknowledges too, and so does a proxy. |
| The receiver reports progress (chosen) | A server that reads part of a frame says so, at most every 0.1 s. That, or part of a reply, restarts the timeouts of all calls to its address. A paused peer sends neither, so it is found as quickly as before. |

The other two timeouts are gone. An upload lives as long as a request that is never answered: `OpenUpload` for a partial file, and
`HoldUploads` for a submission's group. The RPC layer already cancels a request whose caller has left.

## Results

The same files through the command line, with `tc tbf` in both directions between network namespaces. One run each on a loaded machine.

| Link | 48 MB at the link's rate | `submit` | `backup` | `restore` after `delete` |
| --- | --- | --- | --- | --- |
| 10 Mbit/s, 400 ms of queue | 38.4 s | 41.4 s | 40.6 s | 81.1 s |
| 40 Mbit/s, 50 ms of queue | 9.6 s | 11.1 s | 10.9 s | 20.7 s |

`restore` sends each byte to two stores, where `submit` sends it once.

## Cost

A source that trickles is now waited for, even if another one would be faster. Before, it was declared unreachable, which could never
finish if every source was that slow. Requests to the stores are still duplicated on suspicion.

`benchmarks.store` on a dedicated 32-core machine, alternating 35704b3 and 864c30b, which also has the checks of disk space and unrelated changes.
The figures are the medians of three runs.

| | Before | After |
| --- | --- | --- |
| Small job | 38.8, 45.0, 42.8 ms | 44.7, 48.4, 49.8 ms |
| Appends per second | 498, 441, 490 | 475, 423, 426 |
| Submit 40,000 files | 4.3, 4.1, 4.3 s | 4.4, 5.0, 4.5 s |
| Publish 4,000 blobs | 1.02, 1.24, 1.07 s | 1.14, 1.03, 1.01 s |

A job whose blobs travel in the request has no uploads, so it no longer sends `HoldUploads`. That change was not measured.

## The rules in 0.5.0

### Slow stores

| Condition | Consequence |
| --- | --- |
| A store answers nothing for 0.3 to 2 s, or its etcd takes 0.4 to 1.5 s for a probe. Both limits follow the recent delays. | Callers also send their request to another store. They keep waiting for the first, as long as it says that it serves. |
| Its etcd knows no leader for 1.2 s, or orders nothing for 5 s | The store has no quorum. |
| No majority answers it for 3 s, or flushes a command for 20 s | Likewise. |
