# One job used two versions of a file in /var/lib/texmf

A model-run reading of the tracer suspected it, and a test committed two paper sizes. The sandbox showed five directories in `/var`, but pins
came from another list, with only `/usr` and `/etc`. They had been left out because each host generates them, so that no two would agree.

The pinned directories now derive from the sandbox's. One outside `/usr` and `/etc` is pinned as a whole once a command names a path in it, and always
without a complete trace. Pins of single files would have had no key in common with that case.

The dates are real: two formats of pdflatex, built with different dates, differed in 4 of 18 million bytes. Two font caches of equal directories differed in 4 bytes
of the header, which is now skipped, because most programs that draw text read them. For the rest, if no two failure domains agree, the job pins two domains, each
with its own version. Every attempt runs in both, so its audit shows that the versions give the same result.

| Option, rejected on paper | Problem |
| --- | --- |
| Require equal bytes | TeX would fail on separately installed hosts. |
| Pin only text files, or mask the dates | A format holds the paper size and the time as integers alike. |
| Accept every version that has once passed an audit beside a pinned one | The difference may matter only for the next sample. |
| Hide the directories | TeX would need a mount, which requires equal bytes. |

With such a pair, those tasks use only two domains, fail if one leaves, and are not reused. On workers that cannot trace, that applies to every command. The time was not measured.

Tests: `test_job_keeps_to_its_version_of_a_directory_that_each_host_generates` in `tests/faults/test_traced_tools.py`, and
`test_used_directory_outside_the_installation_is_reported` in `tests/unit/executor/test_tracing.py`.
