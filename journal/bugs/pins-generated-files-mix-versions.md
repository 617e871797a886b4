# One job used two versions of a file in /var/lib/texmf

A model-run reading of the tracer suspected it, and a test committed two paper sizes. The sandbox showed five directories in `/var`, but pins
came from another list, with only `/usr` and `/etc`. They had been left out because each host generates them, so that no two would agree.

**This bug is open.** Adding the directory to `mounts` avoids it, but requires equal bytes on two hosts.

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
differently, so the pins and the pairs were removed. The last case is again a part of this bug.

Not tried: holding each host to the version that it first showed in the job. That would notice a change during the job, but not hosts that differ from the start.

Tests, in `tests/faults/test_traced_tools.py`: `test_job_keeps_to_its_version_of_a_directory_that_each_host_generates` and
`test_change_of_a_generated_directory_mixes_no_versions` are expected to fail. `test_hosts_that_differ_in_a_generated_directory_take_over` fails with pairs.
