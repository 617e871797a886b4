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
and nothing without one. The names come from the host, not from a donor. They can only make a task fail, or make `command -v` answer as it would on that host.
