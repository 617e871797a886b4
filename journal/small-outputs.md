# Outputs just above the inline limit

An output of 4 KiB is a hash on the event loop. One of 5 KiB cost an asyncio task, a file, a log append, several switches to
threads, and a request of its own for every consumer elsewhere.

Worker CPU for each execution, in µs, from `benchmarks/run.py nightly --samples 100 --time-scale 0 --workers 2 --slots 4
--schedulers 1 --output-bytes N`. Three alternating runs on 32 cores at load average 120. With two workers almost nothing
is transferred.

| Output | A file for each (7d43e5b) | On the loop, with packs (9222fbc) |
| --- | --- | --- |
| 4 KiB, inline in both | 77, 74, 76 | 70, 85, 68 |
| 5 KiB | 1,211, 1,327, 1,063 | 165, 171, 179 |
| 16 KiB | 1,065, 1,395, 1,323 | 332, 394, 320 |

The step from 4 to 5 KiB fell from 16 times to 2.3 times, and not to the 1.25 times that hashing alone explains. A profile
at 5 KiB has the task's own hash at 32%, reading and checking inputs at 14%, and the log of pins at 11%.

| Option | Verdict |
| --- | --- |
| A higher inline limit | Not built. The bytes would sit in the schedulers and in the commit log. |
| An LRU of blobs in memory, and a thread for each miss | Not built. Breadth-first launches read an output long after it was written, and 600 workers would each duplicate their page cache. |
| Memory only until the write, then `RWF_NOWAIT` reads (chosen) | The page cache is the LRU. A read that would block falls back to the general path, so a slow disk cannot stop the loop. |

A packed blob is hashed at every use. That costs about a tenth of the task's own hash, and replaces the stat comparison,
the suspicion state and the hourly check that files need.

A pack is immutable, and is deleted with its last blob. When deleted blobs exceed a quarter of the live bytes, the emptiest
packs are rewritten. A crash loses the last 0.5 s of outputs, so only tasks of at most that duration take this path.

With 9 ms tasks the cost is higher, because each execution wakes the process and some fetch an input. `nightly --samples
1600 --workers 24 --slots 1 --output-bytes 16384` took 79.6 s in one run, against 75-77 s for the model, with 0.94 ms of
worker CPU for each execution and a transfer for one in five. At that cost, 600 workers would need more than 32 cores.

A fetch of one 16 KiB blob costs its two workers 430-457 µs. Starting the liveness probes from a timer, instead of two
asyncio tasks for each request, made that 386-413 µs.
