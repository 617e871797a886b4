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

The main job was not timed again after this change. 2,050 blobs a second are 134 MB/s, against about 300 MB per CPU-second
for one large transfer. Not tried: opening the connections to the workers before the burst; hashing each blob once on the
store instead of twice; having each store pull only two thirds of the batches before the commit; and finding where the
workers spend 3 ms more for each execution.
