# Where the builder stages external files

The builder put each file at `files/<base name>`, and moved it to a new directory only if that name was taken. Given
tumor/recal.bam, normal/recal.bam and then normal/recal.bam.bai, the normal's index became `files/recal.bam.bai`, beside the
tumor's BAM. Both executions see the same layout, so no audit can notice. Even in the lucky order, the second BAM and its
index went to two different directories.

| Option | Outcome |
| --- | --- |
| One directory for each file | Rejected: no tool finds an index. |
| Pair known suffixes (`.bai`, `.tbi`, `.fai`) | Rejected: the list is never complete. bwa alone has five. |
| Reproduce the absolute path under `files/` | Rejected: the submitter's paths would enter commands and outputs, and every documented name would change. |
| Separate directories only after a collision | Rejected: tumor/recal.bam and normal/recal.bai do not collide, and are still paired by htslib. |
| One directory for each source directory | Chosen. A command with one source directory keeps its names. |

Names now depend on all files of a command, so they are assigned after every value has been expanded. A test checks, for
every order of five files, that two files share a directory exactly if their sources do.

Directories are compared by real path, but a link in the last segment is not resolved: a tool looks beside the link, and
directories of links to an archive are common.

`files={"files/genome.fa.fai": path}` was the documented way to add a companion, and relied on everything landing in `files/`.
Such a name now attracts the values of its own source directory. An index that is kept elsewhere attracts the one directory
that has a file of the same stem. Two candidates are an error.

## Other silent mistakes

| Input | Before | Now |
| --- | --- | --- |
| One generator, such as `Path.glob`, passed to two tasks | The second got no words, so `cat {x} > out` released an empty file. | Refused. |
| NaN from an empty data-frame cell | The word `nan` | Refused. |
| A set as `inputs` | An order that differs between processes | Sorted by id. |

A task with a pattern output cannot stand for its paths. Expanding to a bash glob was considered, but a pattern can also match
the task's literal outputs, which would then be listed twice, and inside quotes it would not expand. The user writes the glob.

## The rules in 0.5.0

### Refused placeholders

A value that needs quotes is refused in a comment, `${...}`, `$((...))` or `$'...'`, and anywhere after a here-document, a
backquote or `)#`, and where it matters whether an earlier `|#`, `(#` or `\;#` starts a comment. Start the command with `name={name}` and use `$name` there. In those places, a number directly before `<` or `>`
and a word directly after `$variable` are refused too; add a space or braces, or use `:raw`. Quoting covers one level: text that the command
passes to `eval`, `bash -c` or an `awk` program is interpreted again.

### External files

A relative path is resolved against the current directory. Within one command, each source directory gets a directory of its
own, so a tool finds a file's own index beside it, and never another sample's.

| Value | Becomes |
| --- | --- |
| `Path("tumor/recal.bam")` | `files/recal.bam` |
| `Path("normal/recal.bam")` | `files-2/recal.bam` |
| `Path("normal/recal.bam.bai")` | `files-2/recal.bam.bai` |

Only the files that you name are staged. A name in `files=` directly under `files/` or `files-N/` declares a companion:
the values from its source directory go beside it. If none of those has its stem, the part of the name before the first
dot, so do the values from the directory that has one. A companion that fits two directories is refused.
