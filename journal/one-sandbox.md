# One sandbox, with a root that it is given

At 2a12099 a command was confined or unconfined, and traced, partly traced or untraced. Each combination had its own
fallbacks: `JAVA_TOOL_OPTIONS` with a search of the outputs for the JVM's notice, a second set of paths for `TMPDIR` and the
script, a repetition after a timeout, and a staging method of its own. The sandbox also decided what of the live host to show. It kept a copy of
`/etc` in the launcher, rescanned every 2 s, and hid keys with three kinds of mask and a guard in the tracer. One known issue
still let a command read a key.

Now the caller passes a `Root`, an ordered list of binds and links, and the package `sandbox` only mounts it. It imports
nothing from `worker`. The launcher runs on the worker's own Python, and has imported everything before it enters a root, so
one launcher serves jobs with different roots.

## Keys

A mask is a mount over a key in a live directory. The kernel detaches it when the host replaces its mount point, and moves it
with a renamed directory. Every fix was a further way to notice that. No mask is left: a tree is scanned without the keys, and a directory that contains a key's
location is never bound live. The masks' scenarios stay in `tests/unit/executor/test_keys.py`, and the one that was
expected to fail needs no case of its own.

The worker also kept a descriptor of each key that it had seen, to follow renames. Four cases failed without that, but only because their
"key" was the text `PRIVATE KEY`. A real one names its cluster and is recognized wherever it lies, so they now use one.

## The network

| Option | Verdict |
| --- | --- |
| Let an execution's thread enter the host's network namespace | `setns` needs `CAP_SYS_ADMIN` in the namespace's owner, which an unprivileged launcher lacks. |
| One launcher in the host's network, whose other supervisors leave it | Not built: a command's isolation would then depend on one more call, and idle supervisors would need two pools. |
| A second launcher with `--share-net` (chosen) | It starts with the first such task, and stops 30 s after the last. |

A pinned `/etc` has an empty `resolv.conf`, because name servers differ between hosts. A task with `network` gets the worker's
`resolv.conf` and `hosts` as binds of private copies, also over an image. Its `nsswitch.conf` has only `files` and `dns`: other
sources need a socket of the host.

## Mount points

A job's mount may lie where its pinned system tree has nothing, such as a new directory in `/usr/local`. The former code created
the mount point through the bind, which would now write into the cached tree or the host's `/usr`. Such a parent is covered by a private
directory with a bind of each entry instead. That costs one mount per entry, and only in this case.

A system tree came in over 30 parts on the test machine. CPU time of the binds per execution, as medians of 300 at load averages
around 50:

| | ms |
| --- | --- |
| Resolve each destination's links in Python, and test its type | 2.5 |
| One `openat2` that finds any link, then bind, and repair only after `ENOENT` or `ENOTDIR` (chosen) | 1.3 |

Assembling the parts once per supervisor was not built. Each execution's copy of the mount namespace would then hold them once more.

## A directory of `PATH` that is not mounted

The tracer saw each failed lookup, and refused a command if the host had that file. Without it, `PATH=/opt/tool/bin:/usr/bin`
and a forgotten mount silently run the system's program of the same name.

| Option | Verdict |
| --- | --- |
| Accept it, as a container does | A wrong tool in a result, from an ordinary mistake. |
| Refuse at submission every directory of `PATH` outside the root | It refuses a `PATH` that was copied from a shell, whose other directories no command uses. |
| Read each process's `PATH` at its `execve` | It infers from unbounded input again, and still misses libraries. |
| After the run, compare the programs that ran with the unmounted directories before them on the declared `PATH` (chosen) | It costs nothing unless such a directory exists. |

The check cannot tell `/usr/bin/python3` in a script's first line from a lookup of `python3`. The message therefore also offers to remove the
directory from `PATH`. Links from `/usr` to unmounted programs, libraries, and a `PATH` that the script sets behave as in a container.

## Results

Slot time against plain bash, from `python -m benchmarks.sandbox start`: medians of alternating runs, at load averages of 30 to 50 on 32 cores.

| Script | Plain, ms | Slot, ms |
| --- | --- | --- |
| A pipeline of 5 processes | 9.8 | 12.1 |
| Python with three imports | 60.0 | 60.2 |
| `multiqc --version` | 1,389 | 1,410 |
| `java -version` | 88.5 | 133.9 |

The differential suite's 437 tests pass as root and as `nobody`. It lost two of its five clusters: the unconfined one, and
`reflink`, which on ext4 no longer differs from the default.

FastQC, cutadapt, bwa, Picard, freebayes, bcftools and MultiQC ran on two simulated samples, with the dates removed from their outputs and MultiQC's
reduced to two tables. All 40 files of the 15 tasks equalled plain bash's: as root and as `nobody`, by default and with every file shared.

The check of the declared `PATH` first refused a script with `#!/usr/bin/python3` if an unmounted directory of `PATH` had a `python3` too. An interpreter, and a path that the command's text names, are not searched for, so neither is checked.
