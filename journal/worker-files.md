# Files on a worker

Figures come from a shared, heavily loaded 32-core VM.

## Staging

This was the first design. [Staging files like a plain directory](command-staging.md) replaced it.

Inputs are hard links to the cache, below one read-only mount. A mount per file is impossible, since bubblewrap takes at
most 9,000 arguments and a join has 40,000 inputs. A copy would double the disk use of every large input. Copies remain
where a link is unsafe: for an executable file, because links share their mode, and for an unconfined command, which
could write through the link. One side effect remains: linking changes the ctime that another running consumer sees.

Staging 40,000 small inputs took 3.6 s and deleting them 8-17 s. A whole job of 40,000 tasks and their join took 8.3-10.8 s
(`benchmarks/commands.py join`), and 24 s in an earlier run that deleted the inputs before it reported the result.

## Checking bytes

[The worker's cache](worker-cache.md) later reversed the first of these two choices.

A cached blob is hashed again for every execution. Remembering that it was intact would be faster, but would hand decayed
bytes to a command under a correct digest. SHA-256 ran at 1.4 GB/s, so a 5 GB index costs each consumer about 4 s.
Concurrent consumers share one check and one transfer.

In-place files get the opposite choice, because they are declared too large to copy: one hash for each version of the
metadata. The version includes ctime, because `rsync -t` and `touch -r` restore mtime. A hash taken within 1 s of the
ctime is not remembered, since a second write could carry the same timestamp.

## Large synthetic outputs

| 512 MiB of SHAKE-256 | CPU time | Added RSS |
| --- | --- | --- |
| `hashlib`, which returns the digest only whole | 1.76 s | 537 MB |
| cryptography's `XOFHash.squeeze`, 1 MiB at a time | 1.41 s | 9 MB, the import included |

9 MB is too much for each of 600 idle workers, so only an output above 1 MiB imports cryptography.

## A 2 GiB output

`benchmarks/commands.py transfer` times a consumer from its release to its commit, with one holder of its input killed.
One execution fetches the input while the other checks its own copy. It took 11.4-12.7 s against 8.0-9.4 s for
`sha256sum`: 0.63, 0.70 and 0.82 of its speed, where the target is 0.5, with at most 64 MB in any node. An earlier single
run gave 0.48. The load average was 56-147. This `sha256sum` does not use the CPU's SHA instructions; see
[blob-transfer.md](blob-transfer.md).

`benchmarks/commands.py publication` generates 2 GiB twice and commits it to the stores in 32-50 s, with at most 79 MB in
any node or the client. Exporting it took 5.4, 13.0 and 24.0 s. The slowest of these is below half the speed of
`sha256sum`.

## Outputs of 4 KiB to 1 MiB

A job of 10,000 synthetic tasks with 64 KiB outputs (1,000 chains of 10; 8 workers with 4 slots) ran at about 400 tasks/s.
Hashing costs 0.5 ms per execution, writing the file 0.07 ms and an uncontended switch to a thread 0.13 ms. But each
execution took a command's path: a scratch directory, and six switches to a thread.

| 3 alternating runs, ledgers checked | Worker CPU per execution, ms | Makespan, s |
| --- | --- | --- |
| The path of a command | 5.8, 6.7, 6.3 | 33.4, 23.9, 21.4 |
| No directory; one thread call checks, computes and writes; deletions batched (chosen) | 3.4, 3.8, 4.4 | 22.4, 15.9, 13.3 |
| The same, with `run_blocking` calling its function on the event loop | 3.1, 3.0, 2.7 | 15.7, 14.6, 11.6 |

The changes of the second row were measured only together. The aim was 1 ms, and the guess that threads were most of the
cost was wrong: the last row bounds what removing the rest can gain. It was rejected because a stalled disk would stop
the worker's network loop. In a profile of the chosen design, 44% of the executions fetched their input from a peer, and
SHAKE, at 20% of the samples, was the only large item. Placing short tasks with their inputs is the next thing to try.
