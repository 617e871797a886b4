# Two donors for each tree

It replaces [the table of pins](tool-pins.md), whose code is at 2a12099.

That table pinned each file when a command had first used it. So a package could be upgraded between the first uses of two of its
programs, and the job succeeded with both versions. Nothing kept the bytes, so a nightly upgrade of a used program failed the job.
Both faults come from pinning late. Now the pin is made before the first command, covers whole trees, and is a precondition of dispatch.

## Where the pin is enforced

| Option | Verdict |
| --- | --- |
| Dispatch at once, and let the execution wait for the tree | A build takes up to tens of seconds, during which the execution looks like a straggler. A worker that can never build it, for lack of space or of a large file, needs its own exclusion. Not built. |
| A worker is eligible once it reports that it holds both trees (chosen) | One rule covers the architecture, disk space, large files and lost trees. It costs a round trip to the workers before the pin and one after it, and every worker builds every tree of the job. |
| Eligibility by role, so that a worker needs only one of the two | Placement's pools have no role. Two differing hosts could not change roles either. Not built. |

The partition still compares the trees that each execution reports with the pin of its role. A new run fences the results of the old pins,
but after `recover` the stores may have lost a pin within one run.

Commands no longer start early. An early execution has no job, and so no pin. It could run on its host's own tree and be claimed if that
wins, but a command with `files`, `mounts` or an image never started early, and nearly every real source task has one of those.

## Counting outvoted files

Real hosts are never all equal, because of dates in `/var` and unrelated packages. So the vote is on files, not on digests of trees.
Measured on 16 generated trees of 150,000 files, one of which also has a damaged file. Times are CPU time on a busy machine.

| Option | Each host has 10 files of its own | Each has 5,000 |
| --- | --- | --- |
| A sketch of 1,024 checksums, sent with each report | 11 for the damaged host, 10 for the others | 130 for the damaged host, 108 to 122 for the next five: the difference is noise |
| A listing of two hashes per file, 3.4 MB (chosen) | 11 and 10, in 0.24 s | 5,001 and 5,000, in 0.64 s |

Decoding the manifests on the scheduler was not tried: it would block the event loop for each entry. A worker takes about 1 s to encode a listing.
No listing is fetched if one version has a majority, at most 16 versions are compared, and a scheduler remembers the choice for the next job.

- The first version summed the votes with a matrix product, which took 3.7 s of wall time at a load of 80. That is twice the time after which a scheduler is replaced.
  It is now a loop of comparisons, which uses no BLAS threads.
- With two hosts on each of two versions, nobody is outvoted, and the two best hosts may have different versions. So the first donor gets a
  fraction of a vote more before the second is chosen. A unit test then found a tie between a host with the other version and one with an
  additional file. Fewer conflicting contents decide that.
- A tie between a file and its absence went to the hosts with the first names, so a program of half of the hosts was hidden or not by chance. The file now wins.
- One vote per domain made a rack with one broken host in three a tie. A domain's workers now share its vote.
- Waiting 2 s for the other workers, as the table did, would let two warm hosts decide although a third that is still hashing could settle their
  difference. The election ends with all answers, a majority, 16 domains, or 30 s after two.

## One pair for all trees, or one for each

With one pair for the whole job, overlapping mounts need nothing. But if one of three hosts has an additional package and another a different mount, every
pair contains one of them, and the larger difference decides. So each tree has its own pair, and only trees that overlap share theirs. Workers report
each tree's real paths and its place in each filesystem, which covers links and bind mounts. The outermost tree votes.

## Trees that disagree

The first idea was to fail a task as soon as each role had repeated its outcome in two domains. But the donors of a real fleet always
differ in something, so a flaky task, or two broken workers, would fail good samples after two attempts. The limits on retries therefore stay as they
are, and the message names the trees' files if the outcomes were split by role. No worker is blamed, because blame needs a verified result.

Two hosts needed more. A retry chose the same host for the same role, so one host seemed to explain every mismatch, and the task waited
for ever for a third. Now the roles change places after a failed audit, and after an error that repeats while the other role has succeeded on another tree.

Errors of the primary in two domains used to confirm a data error. With two trees they show only one of them, so an omission also needs status 65 from each.

## Large mounted files

| Option | Verdict |
| --- | --- |
| The tree's version covers their content | No other pins would remain. But the first job would wait 14 minutes per terabyte on each host ([calculated](mount-fingerprints.md)), also for files that it never opens. |
| Size and modification time stand for the content | Local copies differ in their times. |
| A worker asks the donor for the digest | The job fails when the donor has left before the first use. |
| The first two domains that agree pin the file (chosen) | Keeps the store's pin sets, and holds a verdict until the pin is logged. |

## Jobs of earlier releases

An unfinished job has pinned mounts and single files in another format. Refusing all such jobs would be simple, and comparing nothing could mix
versions. Instead the store answers the first proposal with those pins, and only hosts that match them may donate. That keeps 100 lines of the old
digests. It does not compare listings of directories, or the fingerprint of a whole installation that an untraced command pinned.

## Mistakes

- If both donors had one version, workers were told to hold only the first one's tree, while audits ran on the second's manifest. Every test passed, because
  the workers of one machine share their cache. The first test with separate caches repeated an execution for ever. Workers now hold both, and
  an execution whose tree is unavailable is retried like any fault of one worker: elsewhere, then slowly, with the cause in `status`.
- A draining worker without outputs left at once, although it had the last copy of a tree. It now awaits a partition's owner, so each worker is told of one partition.
- While the trees were not pinned, no worker fitted, so the dispatcher opened 1,024 attempts to show why the job waits. A retry then launched after 9.9 s
  instead of 1.5 s in the simulator. It now opens one.

Reading found two more, each of which would fail a healthy job after 30 s. A worker's error for lack of a source lasted through the build that
followed, so it is cleared at a new source. And a tree or a disputed large file counted as lost while some worker was still hashing it. A dispute also timed out while only the
sink's reply was outstanding. The test for that had been ported to trees alone, and was missed until the changed tests were read again.

## Cost

Four workers on one busy machine (load 34 to 77), whose hosts were equal and already hashed. Each figure is the median of 11 jobs of 10 tasks; the releases ran alternately, three times.

| Job | Now | 2a12099 |
| --- | --- | --- |
| Synthetic tasks, which need no pin | 106, 139 and 76 ms | 116, 172 and 91 ms |
| `echo` commands | 0.60, 1.07 and 0.45 s | 0.67, 0.43 and 0.59 s |
| 1,000 commands that each have their own mount; one run | 38 s | 24 s |

The load dominates the differences in the second row. Every worker holds every mount of a job, also those of tasks that it never runs. The third row was not profiled.

## Reproductions

The scripts that upgrade every host now finish on the first version. Those that break a host through its `/usr` no longer break it. They hold with the host's
state in a mount of `/sys/firmware`, which each worker binds itself, and `tests/simulation/test_omissions.py` keeps their scenarios. A program that two of five hosts have,
and that those hosts bring after the pin, now fails its task with the advice to mount it.
