# Spreading a large blob

At db27b0b every worker read a reference from one of its few complete holders. On 60 one-core machines, eight references
of 100 MB took about 90 s. Two designs were built on one protocol, and `experiments/broadcast/compare.py` runs both.

- **Pipelined tree** (`experiments/broadcast/tree.py`). The source gives each downloader one parent, which forwards the
  pieces in order. A chain is the tree with one child for each node.
- **Swarm** (chosen). The source names a few other downloaders. Each pulls from all that it knows, and the sender picks the
  piece that it has sent least often, which spreads rare pieces without exchanging counts.

The scheduler takes no part: it does not know who holds an external file, and several schedulers share the workers.

## On 60 machines

One source, 60 receivers, 100 MB, one core each. The traffic passes through tunnels that use the same core, and processors
differ by up to a factor of 2. One raw TCP copy took 2.09 s (the first traffic between the machines), then 1.25, 1.16 and
1.12 s. The target is three times that.

| Design | Until the last receiver has it, s |
| --- | --- |
| Chain | 6.9, 7.6, 6.9 |
| Binary tree | 5.1, 4.9, 5.1 |
| First swarm: the source serves 2 downloaders; the others return to it after 1 s without a piece | 9.9, 6.2 |
| The same with 8 requests in flight instead of 4 | 6.7 |
| The same, returning after 3 s | 3.8 |
| Returning after 2 s plus 50 ms for each earlier downloader | 5.8, 7.2, 6.5 |
| That, and the source serves 4 | 4.0, 3.3, 4.5 |
| That, the source serves 2, and each downloader is introduced at most 5 times | 2.9, 3.2 |
| Both: 4 served, at most 5 introductions (chosen) | 3.8, 3.0, 3.1 |
| 8 served, at most 5 introductions | 3.1, 3.0 |

The first swarm lost to the tree. All receivers finished within 0.3 s of each other, so pieces were entering the swarm too
slowly. The first guess was that everyone timed out together and overloaded the source. The single run at 3.8 s seemed to
confirm it, and three runs with a staggered timeout refuted it. The staggering stayed as a precaution, with no measured gain.

The second guess held. Random introductions favour early downloaders, and those are the ones that the source serves. With
about 16 neighbours each, they had little of their core left to receive. Limiting introductions halves the time by itself.
Serving four also helps by itself, and protects against two slow machines being first.

The chosen swarm takes 2.5-3.3 times the median raw copy, so one run of three missed the target. With eight blobs at once
from one source it took 23.5 s. With the tree the median receiver took 31 s, and the slowest were stopped at 42 s: a slow
node delays its whole subtree. The tree needs no more CPU (about 1 s for each receiver and 100 MB in both), but would also
need a repair protocol for failed parents. No process exceeded 160 MB. Nothing was run on 600 machines.

## Corrupt pieces

A blob's digest is a plain SHA-256, so it says nothing about a piece.

| Option | Verdict |
| --- | --- |
| A digest for each piece, computed with the blob's | Not built. It doubles the hashing of every producer and receiver, and stored blobs have none. |
| A checksum from each sender | Not built. It covers only what TLS covers, and not the sender's disk. |
| Piece digests on demand (chosen) | Free without a fault. After a mismatch, a source hashes its copy whole and by piece; the receiver compares, names the sender and fetches only those pieces. |

The price is that a corrupt piece is relayed until the first download ends, so several receivers may repair it.

## One copy on loopback

Two processes, on a 32-core VM at load average 20-90.

| Step | MB/s |
| --- | --- |
| Chunks in order, hashed and written in one thread (2 GiB) | 302, 185 |
| Pieces, with hashing in a thread of its own (2 GiB) | 293, 180 |
| The same (500 MB) | 307, 342, 301 |
| glibc keeps 1 MiB buffers instead of unmapping them (500 MB) | 446, 472, 442 |
| Also one writer at a time (2 GiB; chosen) | 503, 495, 504 |

The thread for hashing gained nothing until the page faults were gone. The last row is not comparable with the others: in
slow periods `perf` showed 28% of the time in the kernel's first touch of fresh pages, and 9% in writers spinning on the
inode's lock, and some runs then missed their timeout at under 250 MB/s. Peak RSS is 48 MB.

## A second cluster

One source and 60 receivers again, shortly before 7e39164, with the variants alternating. Raw TCP copies took 1.33 s (the first), 0.69, 0.74
and 1.11 s.

| Variant | Last receiver, s | Median receiver, s |
| --- | --- | --- |
| The source serves 4 | 3.89 (the first), 3.34, 3.23, 3.25 | 3.63, 3.05, 3.03, 3.00 |
| The source serves 8 (chosen) | 3.25, 3.11, 3.13 | 2.82, 2.78, 2.75 |
| 4 peers instead of 8 | 3.09, 3.40, 3.37 | 2.80, 2.90, 2.83 |
| 2 requests in flight instead of 4 | 3.45, 3.44, 3.48 | 2.98, 2.98, 3.08 |

The swarm is as fast as before, but the raw copy was faster, so this is 3.4 times its median and misses the target. The shape of
the swarm hardly matters, because the one core is the limit. Every receiver must also send the blob once, through a tunnel on
that core, which alone is about two raw copies. The worker's 1.0 s of CPU for TLS in both directions, the hash and the file
comes on top, and the raw copy has none of those. In `lab`, system time and steal took three times as much as user time during
a broadcast, so faster Python code would gain little.

## Near and distant sources

With two racks joined by 400 Mbit/s, some references took 15 to 25 s to arrive. Every holder competed equally for a download's four requests, so by
reading, the distant ones occupied them. A holder is now not asked for the pieces of one whose latest request was four times faster. In a test with one
slow and one fast source, the slow one sends at most 3 of 40 pieces instead of 20. [locality.md](locality.md#after-grants) has the runs, in which this
change was not isolated.

## The rules in 0.5.0

### Files

A file of up to 1 MiB comes from one holder, in batches of about 1 MiB. A larger one comes in pieces of 1 MiB, from every
named holder or store and from up to eight other downloaders. A holder introduces its downloaders to each other, and asks all
but eight to prefer those peers, which serve their pieces as soon as they have them. A downloader whose peers supply nothing
for a few seconds uses the holder again.

A large file is shared as a layer of the command's overlay, which holds the cached file itself. An image is a layer too; without layers there is no overlay. A file
that concurrent commands see under several names or times takes one more copy for each further layer. A layer is deleted 30 s after its
last use. inotify watches and the tracer's stop at `rename` show a change, after which the execution is repeated with a copy.

While the kernel has more than 2 GiB left to write, a worker with many short synthetic tasks deletes their outputs on
release if they are less than 30 s old.
