# Compiling 2M tasks in Python

## Problem

Submitting the main job (260 MB, 2,000,417 tasks, 3.0M edges) has 5 s, upload included. All figures are from a shared, noisy
32-core virtual machine. The same parser loop took 2.1 µs per task at one time and 5.9 µs ten minutes later, so only
alternated runs are comparable.

The roofline: parsing is 4 to 12 core-seconds, or 0.2 to 0.5 s on 24 cores, plus 0.13 s to start an interpreter. Its
profile is flat; JSON decoding is the largest item at about 16%. The serial remainder is a few dozen array passes, of
which one topological traversal takes 0.2 to 0.3 s.

## Design

- **Parser processes** get 1 MiB chunks and return columns. They are plain subprocesses: `fork` is unsafe when the caller has
  threads, and `spawn` runs an unguarded script again. They do not import numpy.
- **Ids** are resolved by a dict within a chunk. The rest are sorted by CRC-32, compared byte for byte with the first of
  their hash, and the mismatches go through a dict. A 32-bit hash packs with its index into one word for a SIMD sort (0.06 s for
  the whole step), and its collisions are frequent enough that the exact path runs in every large job.
- **Traversal** is vectorized for wide frontiers and a Python loop for narrow ones, so a chain of 1M tasks compiles in 3 s.
- **Blobs** hold narrow integers and no consumer arrays: 69 B per task with names (31 B since compression, below), against 85 B for the decoded graph alone.
  Zero-copy decoding would save 0.08 s over all schedulers and add about 35 B per task to three uploads.

## Changes

Three alternated runs of each version; each row includes those above it.

| Change | Affected phase | Whole compilation |
| --- | --- | --- |
| First version, after the fix of the cut threshold (partitioning.md) | | 4.9-5.8 s |
| Copy row runs with `bytes.join`, not `np.concatenate` | Encoding: about 3 s to 0.5 s | 3.3-3.5 s |
| Connected components in numpy, not scipy | Clustering: 0.43-0.54 s to 0.06-0.24 s | 3.0-3.6 s |
| Count newlines with numpy, not `bytes.count` | Parsing: 1.18-1.30 s to 0.91-1.20 s | 2.7-3.7 s |
| A 1 MiB pipe for results | Parsing: to 0.85-1.04 s | 2.3-3.1 s |
| Cluster while the traversals run | Within the noise | 2.4-2.9 s |

The first was a surprise: threads made encoding slower. Each of 80,000 small copies released the GIL, and 16 threads
contended for it. The second is mostly scipy's import time; nothing else needed scipy.

With shuffled lines there are no runs to copy. Gathering 2M rows of 40 bytes in random order:

| Method | 1 thread | 16 threads |
| --- | --- | --- |
| Python slices | 2.77 s | 4.23 s |
| One index per byte | 1.26 s | 1.50 s |
| The same, in blocks of 4,096 rows | 0.75 s | 0.55 s |
| Fixed-width windows and a mask (chosen) | 0.62 s | 0.08 s |

Comparing ids in blocks of 16,384 took the shuffled job from 7.9 s to 5.6 s (one run each).

## What did not help

- Other chunk sizes. Parsing took 0.83-0.97 s with 1 MiB, 1.2-1.8 s with 256 KiB and 1.2-2.0 s with 4 MiB.
- Other process counts: 1.2-1.4 s with 12, 1.0-1.1 s with 16, 0.7-1.2 s with 32.
- Disabling numpy's huge pages: 3.4-3.6 s against 2.9-4.6 s. First touching 400 MB took 2.0 s on this machine and touching
  it again 0.04 s, so system time (1.3 to 2.7 s) is the largest source of variance, and fresh memory costs more than arithmetic.
- Appending specs to one buffer during parsing removes an 80 MB copy from the serial part. Its gain was within the noise.
- Omitting the unused shares from the forward traversal saves 0.04-0.13 s. It was not worth a second code path.

## The builder

`Job` appends JSON lines to a buffer and compiles them like a file. Building columns directly would save the parallel parse,
about 1 s, and need a second validator. What remains serial is the call per task: 3 µs for a synthetic task and 6 µs for a
templated command on the loaded machine. Appending words to one list, without recursion or abstract-class checks for plain lists, and
caching `outputs` took 200,000 commands from 1.8-2.6 s to 0.9-1.5 s. Building and submitting 2M synthetic tasks takes 11 s.
2M commands take 20-26 s under load, which misses the 15 s target; rendering templates in the parser processes is the untried next step.

`shlex.quote` alone is wrong inside quotes, and `bwa mem -R '@RG\tID:{sample}'` is what people write. So each template is
scanned once for the quoting context of its placeholders, and a value is refused where the scanner cannot tell. Running the results in bash
found that `$a{v}` extended the variable's name. After that fix, none of 5,487 random templates executed a value.

## A second pass over submission

Submission was a third of the main job at `--time-scale 0`, so the aim was 2 s. It was not reached. The load average was 20 to 90;
small changes were compared by interleaving both versions in one process and adding up CPU time.

| Change | Its own gain |
| --- | --- |
| Parse a chunk in batches of 256 lines | 1.20 s to 0.86 s of CPU per 24 MiB with 128 or 512 lines; 1.11 s with 2,048 |
| Compress specs and ids with zlib level 1 | 138 MB to 62 MB; upload 1.1-1.5 s to 0.43-0.64 s. For 2M commands, 1.7 s to 0.46 s |
| Count a frontier's tasks as well as its edges | 1M independent tasks: 2.2-2.7 s to 1.3-1.4 s of the client's CPU |
| Skip `shlex.quote` for plain words | 6.32 µs to 5.97 µs per command |

The flat profile of the parser hid the first: each column made a pass over several megabytes of objects, so the cache misses
were spread evenly. The third was a bug. A frontier without edges counted as narrow, so 1M tasks went through the Python loop twice.
Compression costs up to 1.3 core-seconds, but outside the GIL, and it shrinks the MessagePack copy, which holds the GIL. It was not
measured on a small machine.

| Whole submission, alternated | Before | After |
| --- | --- | --- |
| Main job (4 runs) | 4.4-5.9 s | 3.4-4.3 s |
| Mesh of 240,000 tasks and 3.8M edges (2 runs) | 2.6-2.8 s | 2.1-2.6 s |
| 1M independent tasks (2 runs) | 1.6-1.8 s | 1.1-1.3 s |
| 2M commands through the builder (2 runs) | 16.7-20.2 s | 17.6-21.7 s |

In the last row the build alone varied from 10.7 s to 16.7 s, which hides the gains. The 15 s target is still missed.

What did not help:

- 128 KiB chunks, eight to a message. The parsers' CPU time fell from 12-13 s to 9-10 s, but parsing took 1.4-1.5 s instead of
  1.0-1.2 s, because the parent handled eight times as many chunks. Batching within the parser keeps the gain without that cost.
- A 1 MiB pipe for the parsers' input: medians of 1.27 s and 1.26 s in 8 runs each.
- Compressing the integer columns too (33 MB), together with trying the fallback clusterings in parallel. The main job's upload
  fell by about 0.2 s, but the mesh took 3.2 s instead of 2.3-2.6 s. Parallel clusterings alone saved about 0.2 s, within the noise.
- One malloc arena with high trim and mmap thresholds: nearly half the page faults, and no visible change in wall time.
- Thirteen positional arguments for `TaskLine`: 0.24 µs per task, which does not pay for the loss of clarity.
- The garbage collector was a suspect in the builder, but takes 0.1 s of 13 s.

Of the remaining 3 s of compilation, parsing is 0.9 s, merging 0.15 to 0.6 s, traversal and clustering 0.6 to 1.0 s, and encoding 0.5 s.
Ten copies of the main job (20M tasks) compile in 34 s with 5.8 GB, against 2.4 s and 0.8 GB (one run each). User time is linear, 35 s
against 3.9 s, and so are page faults. The excess is system time, 29 s against 1.2 s, which matches this machine's cost of fresh memory.

## A third pass

The load average was 30 to 120. Small changes were compared by interleaving the versions in one process.

| Change | Its own gain |
| --- | --- |
| Compress the differences of a column, if a sample of it shrinks to a third | The main job: 62 MB to 30 MB |
| Take the largest request from the table, instead of decoding every graph to check it against a local cluster | 0.45 s, which the first release did not spend |
| A fast path for commands whose values need no quotes | 6.6 µs to 5.8 µs per command; the first release takes 6.4 µs |

Halving the blobs at first seemed to gain nothing. Timing each request showed that the first one left 0.45 s late, which led to the
second row. The upload now takes 0.34-0.42 s, against 0.42-0.47 s for the first release (3 runs each).

| Alternated with the first release | First release | Now |
| --- | --- | --- |
| Compiling the main job (6 runs) | 2.3-3.0 s | 1.9-2.9 s |
| Building and submitting 2M commands (2 runs) | 16.6 and 19.1 s | 16.6 and 16.7 s |

Neither target, 2.5 s and 15 s, was reached on this loaded machine, and compilation is no faster than it was.

What did not help: merging columns in threads, 32 threads with the compression of specs started first, and a forward traversal
without shares. Together, the steps after parsing took 2.6-4.3 s against 2.3-4.0 s in 8 alternated runs at a load average of 120, so all
three were dropped. An idle machine might judge them differently.

Tasks with external files were decoded and encoded again one by one. Tasks whose fields from `files` on are equal now share one
encoding of those fields, which is spliced into their specs. Its gain was not measured separately.

## A fourth pass

A timeline of the threads showed three waits: specs and names were compressed only after the hubs were selected, ids were matched
before the other columns were merged, and groups were selected after the edges' fans. Those now overlap, with up to 32 threads, and the
forward traversal omits the shares (0.51 s to 0.38 s of CPU, one run each). The blobs are identical.

On a quiet machine the main job is acknowledged after 2.2-2.9 s instead of 2.9-3.7 s (3 alternated runs). The changes were not timed
apart. Of 18 core-seconds, the parsers use 11, with a flat profile; zlib uses 1.6, and clearing fresh pages 1.5.

## 2M commands with 40,000 objects

The job of [the full night](full-night.md) has 738 MB, and took 21 s on 8 cores. A timeline showed three phases in a row: parsing, the lookups of objects, and a serial part of 10 CPU seconds.
The checks of versions and hashes that were added since cost nothing here: the former apply only to open jobs, and the latter only to stored files.

The load was 40 to 190, so these are CPU seconds. The blobs and the content digest are identical, apart from a new flag.

| Change | Its own gain |
| --- | --- |
| Look up objects while later chunks are parsed | The client waits 0.6 to 1.1 s for them instead of 8 to 14 s. Their 25 core-seconds remain. |
| Splice only the rows that have files, and hash the identifying specs in blocks instead of joining them | Resolving files: 3.9 s to 1.3 s, all of it serial. The client's peak memory: 2.8 GB to 2.0-2.4 GB |
| Copy scattered rows of one length as single numpy items, instead of slices or masked windows | Gathering a partition's specs, which held the GIL: 63 ms to 17 ms, or 1.5 s for the job. Shuffled rows of 40 bytes: 11.4 ms to 5.8 ms |
| Cache the parsed `outputs`, and skip the search for a command's last field | 12.9 µs to 11.3 µs for each command, within the noise |

A quarter of the job on 8 shared cores, at a load of 55, compiled in 4.8, 4.7, 6.5 and 6.7 s, against 6.4, 6.3, 7.2 and 6.6 s in alternated runs. At a load of 100, one `forerun submit` of the whole job
took 30 s against 24 s, with 62 CPU seconds against 67: the thread that reads the file then waits for a core, and now competes with the lookups too.

On 8 idle cores, the parsers' 22 core-seconds and the lookups' 25 need 6 s, importing botocore stalls the reading for 1 s, and about 4 s stay serial, the upload included. What did not help, or was left:

- Pausing the garbage collector did not shorten the resolution of files.
- Asking for the core count at every chunk read the cgroup's files 700 times. That mistake of the first version took a twentieth of the reading thread's samples.
- libdeflate would compress the specs in 1.6 core-seconds instead of 3.1, but that runs in parallel. botocore's signer is a third of a lookup, and the check for repeated keys a quarter of parsing. Each is worth under 1 s on 8 cores.
