# Publication and overload

## The collapse

In db27b0b each result above 4,096 bytes was one request to one store, which forwarded it. A burst made the probes late, a
late probe sent every request to a second and a third store, and no handler was ever cancelled. `test_publication_burst.py`
(4,000 results behind one late audit) fails there with "no majority of stores is available".

These changes were made together and not measured separately:

- A scheduler sends one batch straight to every store. Nothing is forwarded, so nothing needs a failover copy.
- Each request type has its own window on a connection. One shared window would let bulk requests hold up probes.
- A cancelled request occupies its window until the server has answered it, or timeouts would flood a paused store.
- A store is suspected only if no reply of any kind arrives, and the timeout follows the recent delay of probes.

## The main job with reports of 64 KiB

`benchmarks/run.py nightly --workers 600 --slots 1 [--report-bytes 65536]` at 82b495b, on a dedicated 32-core VM, three
alternating runs each:

| Reports | Total | CPU of the stores | CPU of the workers |
| --- | --- | --- | --- |
| 1 KiB, inline | 84.0-88.3 s, median 86.7 | 92-98 s | 925-981 s |
| 64 KiB | 109.2-116.5 s, median 110.5 | 188-205 s (two runs) | 1,173-1,246 s (two runs) |

That is 27% more, against a target of 5%. In the run under `benchmarks/large_reports.py`, all 197 calls of `status`
answered (median 43 ms, slowest 3.4 s; two showed a store as not ready), and the export after a cold start was correct.

We had expected 2.6 GB spread over 80 s. But every report depends on a join of 5,000 samples, and no unverified byte may
reach a store. With inline reports, half of them are released within under 3 s near the end. The target thus needs several
thousand blobs a second on each store.

A profile showed the writers waiting for flushes and for the index: a batch has about two blobs for each worker, and each
reply was written by itself. `python -m benchmarks.publication`, on the same kind of VM, three alternating runs each:

| Blobs of 64 KiB a second, from 600 sources | New connections | Open connections |
| --- | --- | --- |
| One flush for each reply | 449-495 | 581-596 |
| Replies share a buffer of 2 MiB (chosen) | 1,112-1,219 | 2,039-2,081 |

That was not enough. With it and with cheaper small outputs on workers (d2c0a43), a run on a shared machine took 142 s, and
spent the last 30 s or so with nothing running, committing about 1,400 reports a second.

## Roofline

With inline reports, the last 5 to 7 s of the job wait for a few repeated audits, on an idle machine. We had assumed that
publication competes with tasks for cores, but it mostly falls into this tail. The release itself, the tail and the 4 s
that the target allows add up to about 13 s, so a store needs at least 3,000 blobs a second.

| Resource | Measured | Limit for one store |
| --- | --- | --- |
| SHA-256, one core | 1,285 MiB/s | 20,000 blobs/s, or 10,000 when each is hashed twice |
| The disk that three stores share: 12 threads, 4 MiB writes, each flushed | 1,260-1,720 MiB/s direct | 6,700-9,200 blobs/s |
| The same through the page cache, on a busy machine | 310-350 MiB/s, with at least 25 times the CPU time | 1,700 blobs/s |
| One event loop for TLS, requests, hashing and every other duty | The table above | 2,050 blobs/s |

The event loop was the limit, and the disk is the roofline.

## Fetchers

| Option | Outcome |
| --- | --- |
| Threads in the store | Not built. A blob is five TLS records, and each gives up the GIL. The request logic stays on one core, which `status` and probes need. |
| Processes that write packs themselves | Not built. The deletion fence, hanging writes and the index would span processes. |
| Only a majority pulls at first | Not built. The third store pulls at the commit a moment later, from the same disk here, and a slow store would need a failover timeout. |
| Processes that fetch and hash, while the store writes | Chosen |

A fetcher has no durable state and no error handling of its own. What it does not deliver, for whatever reason, the store
pulls as before. It returns finished pack records, which a store thread receives with one `MSG_WAITALL` call into an aligned
buffer, so the store handles 4 MiB for each few acquisitions of the GIL. The padding for direct I/O precedes the records: a pack
still ends with a record, and the scan already skipped bytes between records. Workers are sharded by address, so the number of
handshakes does not grow with the number of fetchers, and one request to a worker serves all partitions.

`python -m benchmarks.publication`, three alternating runs each. The machine was shared, with a load average of 53 to 125, so
only large differences count:

| Blobs of 64 KiB a second | New connections | Open connections |
| --- | --- | --- |
| No fetcher | 848-1,096 | 1,266-2,129 |
| 1 fetcher | 854-2,017 | 1,426-3,806 |
| 2 fetchers | 1,485-2,954 | 2,638-4,434 |
| 4 fetchers (chosen) | 2,344-3,798 | 4,060-5,923 |
| 8 fetchers | 2,255-3,273 | 3,566-5,249 |
| 4, without direct I/O | 1,898-3,155 | 3,686-5,493 |
| 4, without the 0.25 s between small requests to a worker | 2,453-3,664 | 4,801-5,423 |

At a load of 22, one run each of the chosen design and the last two gave 5,044, 4,735 and 4,160 with new connections, and 6,484,
8,227 and 6,315 with open ones. We had expected a large gain from direct I/O, and this benchmark shows none. It stays for
its CPU time in the disk test, and because results that nobody reads soon should not evict the page cache. The interval shows no
gain either, but the benchmark releases everything at once, and the interval is for a steady release. Two smaller changes were
not measured by themselves: workers answer from cached packs without a thread, and the index returns the digests that are
present as one row.

## Result

The main job at 21da4fb, on a dedicated 32-core VM, three alternating runs each, with sleeping tasks:

| Reports | Total | Median release of a sample | CPU of stores, fetchers and etcd | CPU of the workers |
| --- | --- | --- | --- | --- |
| 1 KiB, inline | 84.1, 85.2, 87.3 s | 73.0-73.2 s | 137-143 s | 949-955 s |
| 64 KiB | 86.5, 88.0, 93.8 s | 78.8-82.2 s | 193-200 s | 1,045-1,211 s |

The medians differ by 3.3%. The slowest run is 10% above the inline median; in it the VM's cores waited 74 s in all for the
host, against 2 to 22 s in the others. In `benchmarks/large_reports.py --report-bytes 65536`, on the shared machine, all 178
calls of `status` answered (median 77 ms, slowest 1.2 s) with every store ready, and the export after a cold start was correct.

Most of the remaining 3 s arise before publication, while the workers produce the reports. Publication then takes about 9 s,
or 4,500 blobs a second, and ends 3 to 7 s before the job does. A job without that tail would see all 9 s. Not tried: opening
the connections before the burst. Handshakes took a fifth of the fetchers' samples in a profile of the benchmark.

## A second name that conda-forge's Python lacks

After `os.memfd_create` had returned once, we compared `dir()` of the system modules in both builds instead of forbidding that one
name. This found `os.RWF_NOWAIT` in the workers' reads of packs. `tests/unit/test_portability.py` now forbids such names.

## Reports of 64 KiB after the early start

At 20eb28c, alternating on the development machine. In parentheses: the CPU-seconds that its host withheld during the command.

| Seed | Plain, s | `--report-bytes 65536`, s |
| --- | --- | --- |
| 1 | 82.9 (not recorded) | 84.2 (16) |
| 2 | 84.2 (280) | 91.9 (579) |
| 3 | 86.9 (450) | 92.2 (574) |

A separate run with `status` polling took 86.3 s, shortly after a plain one of about 82.1 s. These runs neither show nor exclude
the 5% target. The median on a dedicated machine had been 3.3% before the early start.

## The rules in 0.5.0

### Publication

A scheduler sends every store the digests of verified outputs and the workers that hold them, in batches of at most 1,024
blobs or about 256 MiB. Each store pulls a blob once, from a worker or else from another store. The results join a commit
when a majority has them. A store that is more than 32 requests behind a sender is skipped, and copies the blobs later.

Child processes (`store/fetchers`) fetch and check a burst of blobs of up to 1 MiB.

Each request type has a window of 256 requests or about 16 MiB on a connection. A request is cancelled when its caller stops waiting.
