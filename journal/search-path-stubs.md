# Programs in an unmounted directory of PATH

A job may declare `PATH=/opt/site/bin:/usr/bin` and forget to mount `/opt/site`. The sandbox lacks that directory, so a search finds the system's program of
the same name, or none, and both executions agree on what plain bash would not give.

The first check inferred this afterwards. It compared the executed programs with the hidden directories, exempted the shell, interpreters and every absolute path in the command's
text, and searched stderr after exit status 127. Tests of four ordinary scripts showed it wrong in both directions:

| Script | Result of the inference |
| --- | --- |
| `/usr/bin/tool a; tool b` | Accepted, with the system's `tool` |
| `if command -v tool; then tool; fi`, and `tool 2> /dev/null \|\| echo skipped` | Accepted, without `tool` |
| `$root/bin/tool` | Refused, although it searched nothing |

| Rule | Verdict |
| --- | --- |
| Refuse every hidden directory that has a program | It refuses `PATH` copied from a login shell, which is ordinary. |
| Mount such directories | `bin` without its `lib` is no installation, and a missing directory would make the job wait. |
| Count a program as searched if `argv[0]` has no slash | It misses `$(which tool)`, and the kernel replaces a script's `argv[0]`. |
| Links to `/usr/bin/false` in place of the programs | `md5sum $(which tool)` would succeed. |
| **Unreadable stubs** (chosen) | The search itself decides. Executing a stub fails the task, whatever the script does with the error. |

A directory of stubs is a copy in the cache of trees, so it is shared, checked and evicted like one. It is listed once for each root. A command pays one bind for each hidden directory,
and nothing without one. The names can only make a task fail, or make `command -v` answer as it would on a host.

## Hosts that lack the directory

With names from the worker's own host, [the retries gathered](bugs/unmounted-path-falls-back-on-two-hosts.md) on the hosts that had none.

| Option | Verdict |
| --- | --- |
| Fail the task at the first refusal | Two hosts without the directory may commit first. |
| Pin each hidden directory as a tree | A script's directories are unknown before it runs, and an election waits for a directory that only one host has. |
| Ask the system tree's donors | They may be the two that lack it. |
| **Ask one worker in each of up to 16 failure domains** (chosen) | A name counts if two list it, which is also what a mount needs. |

The names are kept for the job, and are not pinned. If every host with the directory is unreachable at a worker's query, its commands give what bash would give on the reachable ones.

## Paths that the script sets

| Option | Verdict |
| --- | --- |
| Compare the programs with each `PATH` afterwards | The inference above, with its errors. |
| Repeat the script after its end | An hour's work twice, for a directory that it may not need, and a `network` task has already sent. |
| Start again at every directory that the sandbox lacks | `PATH=$HOME/bin:$PATH` would start ordinary scripts twice. |
| **Pause at the `execve`, and ask the worker** (chosen) | The script starts again only if a host has files there, and once for each step and worker. |

Assignments in the script's text get their stubs from the start. That covers `PATH=/site/bin:$PATH; tool || echo skipped`, in which no program ever sees the variable.
The run path of each executed program and the directories of the loader's cache count too, since mounting only an installation's `bin` is an easy mistake.
A computed path that no program sees is missed, and so is a directory that only a library's run path or code such as `sys.path.insert` names.

## Libraries and modules

The loader passes over an unreadable file, and a script can hide the error of an invalid one. A library that causes a SIGBUS would serve only the loader. An inotify watch on the shared stubs cannot tell which command opened one.

So each stub is a link to one dangling link in the command's private `/dev/shm`. Following a link sets its access time, which the supervisor reads at the end. That notices `stat`, `open` and `execve` alike,
costs nothing for a lookup, and tells the directory but not the file. Subdirectories of modules are real, or Perl's search for `File/Spec.pm` would fail a task whose hidden directory has only `File/Which.pm`.

## Mistakes

A model-run check of this design found six faults, four of them new.

- `find -type f` and `grep -r` skip links, so a forgotten mount that was also on `PYTHONPATH` gave an empty result instead of an error. Listing a directory of stubs now counts as a use. The first repair left out those of `PATH`, which show only the programs.
  Python and Java must list the top level, so there only modules are links, and other files are unreadable.
- Stubs from the script's text covered `/tmp/bin`, which the script was about to create. A temporary directory is now asked about at the script's end, and only if it never existed. The first repair left out those that `environment` names.
- A paused worker cost 10 s for each sample's directory, and that time counted towards `timeout_s`. A silent host is now asked once, and the wait does not count.
- A worker never learned of hosts that joined later, so the retries gathered on the earlier ones. Each change of the list is now sent, and a new host is asked about every directory.
- `ls -lA /dev/shm` read the private link, which failed the task. The link now lies in a subdirectory.
- A jar or a zip file on a search path had no stub.

## Cost

CPU time of one worker with its children, three alternating runs on a machine with a load near 100:

| Command | 9b454f4a | Now |
| --- | --- | --- |
| A pipeline of five programs | 38.4, 38.7 and 40.2 ms | 38.0, 38.8 and 40.5 ms |
| The first of a job | 20.3, 21.3 and 18.5 ms | 22.0, 20.9 and 21.1 ms |

The second row was 57 to 60 ms while every job followed the links of `/usr/bin` again.
