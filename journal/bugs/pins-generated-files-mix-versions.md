# One job used two versions of a file in /var/lib/texmf

Superseded by [two donors for each tree](../donors.md). The code and the tests named here are at 2a12099.

A model-run reading of the tracer suspected it, and a test committed two paper sizes. The sandbox showed five directories in `/var`, but pins
came from another list, with only `/usr` and `/etc`. They had been left out because each host generates them, so that no two would agree.

A change during the job is now noticed. **Hosts that differ from the start can still mix versions.** Adding the directory to `mounts` avoids that, but requires equal bytes on two hosts.

## The failed attempt

Commit 15ffe02 pinned each such directory as a whole once a command named a path in it, and always without a complete trace. Pins of single
files would have had no key in common with that case.

The dates are real: two formats of pdflatex, built with different dates, differed in 4 of 18 million bytes. Two font caches of equal directories differed in 4 bytes
of the header, which was skipped, because most programs that draw text read them. For the rest, if no two failure domains agreed, the job pinned a *pair*: two domains, each
with its own version. Every attempt ran in both, so its audit showed that the versions gave the same result.

| Option, rejected on paper | Problem |
| --- | --- |
| Require equal bytes | TeX would fail on separately installed hosts. |
| Pin only text files, or mask the dates | A format holds the paper size and the time as integers alike. |
| Accept every version that has once passed an audit beside a pinned one | The difference may matter only for the next sample. |
| Hide the directories | TeX would need a mount, which requires equal bytes. |

A model-run check of the pins then found four ordinary jobs that succeed on 9f95422 and now failed, and one that still mixed versions:

| Case | Cause |
| --- | --- |
| FastQC on two hosts, one with an empty font cache | An empty directory counted as absent, and formed no pair. |
| FastQC with `--reuse`, after `fc-cache` on two of three hosts | The new job inherited a version that one host had. |
| pdflatex on four hosts, one of which drained | Nothing replaced a member of the pair. |
| A large task after a small one | The pair had been chosen among the small workers. |
| A file deleted during an unconfined task | Only the ctimes of the remaining files were checked. |

The wrong guess was that a job can afford two fixed domains. These failures need no fault, whereas the bug needs hosts that are configured
differently, so the pins and the pairs were removed.

## The fix: a pin for each worker

The tracer records these directories like `/usr`, also for unconfined commands, but the pin's name includes the worker's (`name_pin` in `tools/names.py`). No two hosts have to agree, so
none of the five cases returns. With real formats of pdfTeX on four hosts, a new paper size on all of them failed the job and named the format; on two of them, the job ended on the others.

| Trap | Answer |
| --- | --- |
| All hosts change, and two that have not yet run the step agree with each other. | Every connected worker is asked and pinned at the file's first use. |
| An operator then installs TeX on an idle host, or repairs its version. | A worker is not pinned while it differs in another tool of the commands that use these files. [A wider exemption mixed versions](generated-file-mixes-after-fleet-update.md). |
| Any package update rewrites `/var/lib/dpkg/status`, and root's programs fill font caches. | Those stay unpinned. The programs and fonts that a command opens are pinned. |
| Ballots required every file that an execution had found, but no longer asked for these. | The first version therefore gave no verdict. Ballots now leave them out. |

A reused result needs a worker that still has its generated files, and passes none of these pins on.

The cost: an update that regenerates a used format or `ls-R` on all hosts stops the job until `retry --accept-changed-mounts`, even if only dates have changed. So does reinstalling the hosts under their old worker names.
Each used file takes one pin per worker, which [at first overflowed backups](worker-pins-overflow-backup.md). Times were not measured.

## What remains

A result's audit shows that its two hosts agree, so mixing needs two failure domains of each configuration. Audits across them fail, but nothing forces one, and the first hosts may be gone.
A new host's format differs from every pinned one in bytes that only TeX can interpret. A scheduler that accepts it accepts another paper size, and one that refuses it refuses another date.

A second attempt pinned for the whole job each file in which an attempt's two hosts agreed. Both cases of the expected failure then passed. But clones of one image agree in their dates too: after one of two clones was lost,
a separately installed host could not take over, and the job failed with 2 of 10 tasks committed. It was undone. The scheduler sees the same in both cases, two equal digests and a third, so no rule on digests passes both.

| Option, rejected on paper | Problem |
| --- | --- |
| Exclude differing hosts only while two clones are connected | Two clones would run the step alone beside any number of harmless hosts, and it still mixes after one leaves. |
| Have each new host repeat a committed task | Its inputs may be deleted, and the difference may matter only for the next sample. |

An untraced command pins none of these files.

Tests, in `tests/faults/test_traced_tools.py`: `test_change_of_a_generated_directory_mixes_no_versions` and `test_regeneration_on_every_host_stops_the_job_until_it_is_undone`.
`test_job_keeps_to_its_version_of_a_directory_that_each_host_generates` is expected to fail. `test_hosts_that_differ_in_a_generated_directory_take_over` fails with pairs, and its case `clone` with the second attempt.
