# Blob transfer

Figures come from `experiments/transport/blob_transfer.py`: two processes on loopback, on a shared 32-core VM with a load
average of 13-130. They are noisy.

## Chunks over RPC

[Segment streams](segment-streams.md) now carry most bytes, and fall back to this.

A 2 GiB output must move at half the speed of `sha256sum` or better, with no process above 300 MB. A separate streaming
protocol would save copies, but would need its own port or multiplexing, role checks and error encoding, so it was not
built. Blobs move as RPCs of 1 MiB, four in flight, and only the receiver hashes. After a mismatch it asks the source to
check its copy, which deletes a corrupt one.

| 2 GiB, 3 runs each, no fsync | First version, load average 16 | Final version, load average 75-130 |
| --- | --- | --- |
| `sha256sum` (coreutils 9.1) | 194-266 MiB/s | 106-227 MiB/s |
| Fetch | 151-165 MiB/s | 96-122 MiB/s |
| Upload | 186-195 MiB/s | 76-191 MiB/s |
| Fetch against the `sha256sum` just before it | 0.61-0.85 | 0.53-0.90 |
| Peak RSS, client and server | 61 and 50 MB | 61 and 43 MB |

The margin is small, and this `sha256sum` is slow: OpenSSL hashes at 1.2 GB/s, and against that the target would be
missed. Much of the time is the VM's: `dd` wrote 1 GiB to fresh page cache at 329 MB/s and, repeated at once, at 4.1 GB/s.
Fetches of 256 MiB reached 150-340 MiB/s. A profile shows no single hot spot: TLS, hashing, file writes and copies
have similar shares. Raising glibc's mmap and trim thresholds gave 330-380 MiB/s against 152-302 in one comparison; it
was not adopted, because it changes the allocator of a whole node on the evidence of one noisy run.

## Many readers of one blob

The first version bounded memory only in the client. That misses the common case, a reference that every worker reads.

| 300 readers of a 6 MiB blob, 3 runs | Server's peak RSS | Throughput |
| --- | --- | --- |
| Every request answered at once | 341-376 MB | 162-302 MiB/s |
| One reply in memory per connection, 16 in all (chosen) | 109-125 MB | 222-271 MiB/s |

A reply that is unread after 2 s stops counting towards the 16, so paused readers cannot block the others. The cost is up
to 1 MiB for each such reader.

Queueing makes a plain timeout for each chunk wrong: it would abandon a healthy source just when it is busiest. The client
instead sends a probe, which skips the queue, and gives up only on a source that answers nothing.

## Small blobs

4,096 blobs of 8 KiB take 0.7-0.8 s in batches of up to 256 (2-5 s with fsync), and 9-15 s at one a call. A single fetch
passes through three threads. Doing small writes on the event loop would shorten it, but a stalled disk would then
silence the worker, so that was not tried.

## The rules in 0.5.0

### Transfers

A small output travels inside the scheduler's messages. This *inline limit* is 128 MiB divided by the job's task count, but
at least 1 KiB and at most 4 KiB. Published outputs, hubs and tasks that may start early always have 4 KiB. Larger files move
between workers, and are checked on arrival. The receiver fetches a corrupt piece again, and logs its sender. A sender that logs
the same piece only relayed it. A node or client that receives many large files starts child processes for TLS.
