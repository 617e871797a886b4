# WDL as a series of jobs

[One open job](wdl-open-job.md) has replaced the series. The last section has the present rules.

## The problem

A lab's validated pipelines are in WDL, and most public germline pipelines decide part of their graph at run time. A job file
is static, and the scheduler was not to change. So the client expands a workflow as far as the known values allow, runs that as
one job, and expands again from its commits.

## When is the last job's ledger a proof?

Reuse is best effort. Job 2 can hold a command with a value from job 1 while it executes the source of that value again, with
another result.

| Option | Verdict |
| --- | --- |
| Keep each value with its digest, and compare with the last job before writing outputs | Right only if every kind of use is recorded: reads, `size`, `glob`, and the existence of a `File?`. A missed kind is a wrong result. |
| Keep nothing. Each expansion sees only the latest job's commits, and the series ends when it asks for the job that has just run. | Chosen. A stale value makes the next expansion differ, so there is no list of uses to get wrong. |

`values.json` still names the sources, as a record and not as a check. The test edits an input between two jobs, and gets a third.
The same rule gives resumption: a job's id follows from its content, so a repeated run walks through the jobs that exist.
It costs one full expansion for each job, and one more at the end.

## Unknown values

| Option | Verdict |
| --- | --- |
| miniwdl's own state machine | It waits for a call's outputs before it evaluates the consumers, so nothing would speculate. Not built. |
| A subclass of miniwdl's `Value` whose `.value` raises | `defined`, `select_first` and placeholders test `isinstance(value, Null)`, and would take an unknown `File?` for a present one. Rejected on reading. |
| A separate class; looking it up through the environment raises | Chosen. No function of miniwdl ever receives one. |

With only that, one failed sample makes a gathered array unknown, and a second scatter over it never expands. So indexing, `length`,
`zip` and scatters accept arrays with unknown items. Those overrides had a second use: `Expr.eval` visits every item of its result, which
would make `items[index]` in a scatter quadratic.

Names are evaluated on first use, so nothing is sorted, and an unknown that nothing uses delays nothing. That matters for the usual
`disks: size(bam) * 2`, which would otherwise cost one job for each level of a pipeline.

## Files

- An output has one path everywhere: the one at which its consumers see it. A required `File` is therefore known before its task runs.
- A worker stages all outputs of a producer, so the script deletes those that the call was not given ([why](promise-check-commands.md#second-check-shared-supervisors-and-wdl)).
- miniwdl puts all inputs of a task in one directory, and pipelines rely on that to find `a.bam.bai`. Moving them there copies every large
  file on an overlay. Symbolic links for all of them make `tar` and `gzip -d` behave differently. We pass the real paths, and link only
  files with one name prefix beside each other.
- Keeping the whole working directory would fail the audit on any log with a date. The output expressions are analysed instead, with the
  call's own result hidden, so that its line is the same in every job.
- A task is published whole. A call with a BAM and a count gets a second task that selects the count. These tasks are never
  rewritten: a changed one would run again, and the stores would copy its reused input, the BAM.
- `glob` and `size` use the commit record's listing.

## Wrong guesses

- The test workflow `dynamic.wdl` was expected to take three jobs, and takes four. It reads a file inside a scatter of unknown length, so
  the first expansion never sees that read. Files within the inline limit do not have this cost.
- The garbage collector first seemed harmless in the expansion: 15.2 s without it against 15.9 s for 30,000 calls, on a loaded machine. On
  an idle one, 20,000 calls took 9.5 s against 11.8 s, so d75361e paused it. Three alternating runs of 100,000 calls on a dedicated
  machine then gave 63.9, 67.0 and over 70 s, against 61.4 to 67.7 s with it. The pause is reverted.

## Checks

`tests/wdl` runs each workflow with miniwdl's own runner on the host's bash, and compares names, contents and values.

## What an independent comparison found

About 65 further small workflows, in the styles of the specification's examples and of biowdl, were run on both runners.
`tests/wdl/test_files.py` has the cases about files.

| Fault | Fix |
| --- | --- |
| An output that a `+publish` task selected had a path that did not exist. The first tests only read such files in expressions. | The path is that of the task that published the file. |
| The files that a sample sheet names were refused, with no option to allow them. biowdl gets its reads that way. | See below. |
| `bam + ".bai"` as an output was looked up in the producer of the BAM, or refused if that was an input of the workflow. | After the command, a path beside an input belongs to the call. |
| `glob("*")` kept and audited whole directories, and failed on a broken link. | The script deletes the matches that are not files. |
| `glob("*.bam")[0]` published every match. | The `+publish` task selects the match. Waiting for the listing would cost a job, in which the stores copy every match. |
| `if size(f) < 100 then read_string(f) else ""` published `f` (found by reading). | Reads behind a condition are not published in advance. |
| The indexes of `sample.1.vcf` to `sample.9.vcf` were not linked, as the prefix `sample` had too many directories (found by reading). | Such a group is split by the next part of the name. |
| One unknown member made a whole struct or pair unknown, and `--no-images` still waited for the image's name. Each cost a job. | Known members stay known, and the name is not evaluated. |
| `map[key]` and `select_first([array])[index]` in a scatter were quadratic. The latter took 0.44 s for 500 items and 3.97 s for 2,000 on a loaded machine. | Maps are indexed once, and the array is not visited. |

For sample sheets, miniwdl's `allow_any_input` would let a command name any file of the client. Allowing the current directory would
often include the home directory or the cluster's keys. An option alone would make a validated pipeline fail by default. So a
file is allowed if the user wrote its path somewhere, and `--allow-path` covers computed paths.

Known members alone did not save the job: within a larger expression, miniwdl looks up the whole struct. So the nodes of names
get a subclass that looks up only the member.

## Workflows that others wrote

Each ran on both runners with the hosts' programs, and names, contents and values were compared. The counts are those after the fixes,
with miniwdl's `allow_any_input`. None of the workflows is in this repository. The figures are of 0.3.0; the first two rows were [repeated for 0.5.0](wdl-open-job.md#an-independent-check).

| Source | Runs | Equal | Both fail | Differ |
| --- | --- | --- | --- | --- |
| Tests and examples of Toil 9.6.0 (the origin of the conformance suite's legacy cases), pytest-wdl and wdlplay | 65 | 51 | 10 | 4 |
| From janis-pipelines.core 0.13.1: GATK's joint genotyping (3 jobs), a somatic WGS pipeline (4 jobs), and their subworkflows and tasks | 55 | 55 | 0 | 0 |
| Task examples of the WDL 1.1 and 1.2 specifications, retyped | 15 | 13 | 2 | 0 |
| DataBiosphere/wdl-conformance-tests, retyped | 3 | 2 | 0 | 1 |
| miniwdl's runner tests, retyped | 17 | 12 | 4 | 1 |
| Our own edge cases, for comparison | 63 | 39 | 16 | 8 |

Janis's pipelines and the GATK one had stand-ins for all tools: each command wrote its own text and its inputs' hashes into its outputs.
miniwdl's source distribution has no tests, and no package that we tried has the specification or the conformance suite. Those
cases were read and retyped in a shorter form, so **neither suite has been run whole**. Files of biowdl, WARP and gatk4-data-processing were
only read.

| Fault | Fix |
| --- | --- |
| **A missing file in an `Array[File]`, a map or a struct became `None`.** miniwdl's `coerce` returns a collection of an unchanged type without looking at it. So did a `File?` that a sample sheet misspelled. | The check walks the value with its type. A missing file of the host is an error outside the input directories. |
| A chain of 120 calls, written in reverse, exceeded the recursion limit. `lab` recursed through a whole sample too. | Nodes are expanded in dependency order. Sorting each block is not enough: two scatters may depend on each other. |
| GATK's pre-processing declares bwa's log, which has times, as an output that nothing uses. It would fail its audit (found by reading). | Such a file only has to exist. |
| `glob("{a,b}*")` made the whole job file invalid. | Braces and parentheses are literal, as in miniwdl. |
| A broken link failed the call, as a `File?` or beside an output that the command names. | The script deletes it. |
| A map literal with one unknown key kept the whole directory. `returnCodes: ["3"]` and `container: "*"` were refused. | Handled. |

The remaining differences are paths in outputs, a task that prints a random number, the default of `task.cpu`, a file of two tasks that needs `--task`, workflows that only miniwdl refuses, and the table in
docs/wdl.md. Naming a linked index by its link would satisfy one test of miniwdl, which compares the two paths; we saw no pipeline do that.

## Outputs that the result chooses

`if size("a") > 0 then "a" else "b"` used to publish both files, to stay in one job. One of them may be a BAM. Now a file is
published in advance only if the value contains it whenever it exists, such as the first candidate of a `select_first`. Any other
choice costs a job, in which reuse no longer copies anything to the stores.

## A failed call in a further job

| Option | Verdict |
| --- | --- |
| Submit it again | A call that fails after hours does so in every job. |
| Omit it and its descendants | The last job succeeds, and releases the sample's group as complete. |
| Replace its command with `exit 1`, without inputs | Chosen. Its descendants stay blocked. Repeating the run retries the job that executed it. |

## The time of an expansion

Python calls for 8,033 WDL calls under cProfile, about 2 million of them in the parser:

| Change | Millions |
| --- | --- |
| Before | 18.8 |
| Strings decoded and commands dedented once; names flattened; facts about a task or type cached; dependency order | 15.0 |
| No coercion of a value that has its type; exact type tests, as `isinstance` is slow for miniwdl's abstract classes; a known output evaluated once | 11.4 |

On a dedicated machine, `wdl.py expand --samples 2000` (100,049 calls) went from 61.5, 62.3 and 62.7 s at 690eeed to 30.1, 36.3 and 37.7 s,
in alternating runs. A tenth of the calls takes 3.1 to 3.2 s. The two changes were not timed apart. The rest is mostly miniwdl's values and coercions.
A task with a `glob`, a read and a `File?` among its outputs still takes longer than `lab`'s with one `File`.

Dependency order also changes the order of a job file's lines, from sample by sample to step by step. With both orders running at once on a
heavily loaded machine, `wdl.py lab --samples 40 --workers 6` took 109.7 and 109.5 s with seed 3, and 115.6 s twice with seed 4. The ratio to the job
file was 1.19 to 1.23 there, which says nothing about an idle machine.

A `write_` function or a read cost two fsyncs, so a call with `write_lines` took 3.6 ms on a loaded machine. The files are named
by their digests, so they are now checked instead of flushed: 0.6 ms. Six other shapes (gathers, indexing, conditional and nested scatters)
took the same time for each call at 1,000 and 4,000 iterations.

## The rules in 0.5.0

### The run's directory

| Path | Content |
| --- | --- |
| `outputs.json` | The outputs. Their files lie in `calls/`, unless no call returned them or they come from a `write_` function. |
| `calls/`, `ledger.jsonl` | The job's export. Check it with `forerun verify --ledger ledger.jsonl --output-dir calls`. |
| `values.json` | Each task from which an expression took a value, with its digest in that ledger. |
| `images.json` | The digest that each image's name had when the run began, or was repeated after a failure. A name that a call's result decides is resolved when it is known. |
| `previous/*/` | The `calls/` and `ledger.jsonl` of an earlier invocation, if the current ones lack one of its results. |
| `job.jsonl`, `appends/`, `files/` | The job's submissions, and the files that expressions read or wrote. |

A call's name is its step, with dots between subworkflows. An iteration of the outermost scatter is a group. It is named
after the item, if the items are distinct strings, files, or structs with a `sample`, `id` or `name`; otherwise after the
variable and the index. So `NA12878/align-2` is the third call of `align` in a scatter within the sample `NA12878`.
Two scatters share a group only for equal items, or for an item that holds that group's outputs. For a name such as `1`, `22`
or `X`, which can also be a chromosome, both arrays must take their text from one declaration, one member of it, or one read. Otherwise the second
name gets a suffix, as in `i-0+2`. Separate groups of equal items, such as `1` and `1+2`, are released once all of them
have succeeded. In task ids and paths, `_` replaces each character of a group's name other than ASCII letters, digits, `.` and `-`.
If two names then look alike, the second gets a number, as in `H_ie_2`.

### Repeating a run

The same WDL path, inputs and `DIR` continue a run that has not succeeded. It reuses every result whose call,
files and tools are unchanged. No repetition deletes a finished output.

| Before the repetition | What happens |
| --- | --- |
| The run was interrupted | It continues with its job and image digests. An interruption does not cancel a job on a cluster. |
| The run failed | It submits a new job, and resolves the images' names again, which needs their registries. |
| The workflow was edited, or an input file was touched | It cancels its interrupted job, and submits a new one. |
| A file or an object that is an input, that an expression reads or that a call stages has other content, such as a new sample sheet | A new run starts in a new directory, and reuses the earlier run's results. A file in an input directory, in place or above 64 MiB is compared by size and modification time. A stored file in a directory that has only grown at its end counts as touched. |

A local cluster stays in the first run's directory, with its first size, until a repetition succeeds. The results of an
interrupted local job that is not continued are exported to `previous/` of the run that submitted it.

### Tasks

- A command runs in plain bash, in an empty directory, without the image's entry point. Of another call's outputs, it sees those that it is given.
- `cpu`, `memory`, `docker`, `container` and `returnCodes` apply. `memory` is also a limit,
  of at least 256 MiB. A task without an image, or with `"*"`, uses the hosts' programs. `gpu` and `gpuCount` ask for GPUs. `fpga` and `inlineDockerfile` are refused, and other keys are ignored.
  On a cluster, a call that is larger than the workers waits for larger ones, and the progress output names it.
- Commands have no network. The only URIs are `s3://` objects and prefixes.
- The client pulls each image with [crane](https://github.com/google/go-containerregistry), from `PATH` or conda-forge, for its
  own architecture and with Docker's credentials. Archives stay in `~/.cache/forerun/images`.
- Only the files that the output section can name are kept and audited. If the command itself prints their names, that is the
  whole working directory. An output that the calling workflow never uses, such as a log or a date, is not audited: the call only checks that it has a value, and ignores such a `File?`. One that it cannot check, such as a struct from `read_json`, is audited.
- An input that the output section returns, reads or measures is the original. The call fails if its command changes that input's
  content. Change a copy instead. The call compares it with `cksum`, or more slowly with a copy if its image has none.
- If the result names a file that was neither kept nor checked, such as a printed path of an input or beside one, a task with the suffix `+rerun1` executes the call again. The call fails if the two disagree on a file.
- In the workflow's outputs, strings and the files of `write_` functions name a call's files by their paths in `calls/`, and
  those files are published, also through a manifest of manifests. A file that a command wrote is never changed, nor is a line
  read from it that holds more than a path. So let it list names instead of absolute paths.
- In a task's `String` output, the path of a file of the client's host is that host's again, unless the command printed it with other text.
  A call that is given both that string and the file sees its own path in the string.
- Only the workflow's outputs and the files that expressions read are published. If a call has other outputs too, a task
  with the suffix `+publish` selects them. If a call's result decides which of several files is an output, as in
  `if size("a") > 0 then "a" else "b"`, such a task is appended for the chosen one.

### Order of calls

A call depends on the calls that its inputs, its `after` clauses and its enclosing `scatter` and `if` reference, directly or through
declarations. It commits only after them, and not if one fails. It does not matter whether the task uses the input, or which branch
of an expression is chosen.

Samples stay independent through these exceptions:

| Reference | Depends on |
| --- | --- |
| One item of a gathered array, by an index or a scatter, also after `zip`, `transpose`, `select_all`, `flatten`, `as_map` and the like | That item's iteration only |
| One cell of a row of `transpose(x)` | That cell only, if each item of `x` is one iteration's. Otherwise, as for `transpose([a, b])` or `transpose(chunk(a, 2))`, the whole row. |
| Item `i` of `range(length(align.bam))` | The same as `align.bam[i]`. Elsewhere, `length(align.bam)` depends on every iteration. |
| A gathered array that is given to a subworkflow which takes items from it | For each call there, the items that it references |
| An output of a subworkflow that contains an outermost scatter, if it has files or one item is taken from it | What that output references. Any other output depends on the whole subworkflow. |

### Calls that need a value

The first submission has every call whose command is known. A required `File` output is known in advance.
These are known only once their task is committed: the results of `read_` functions, `glob` and `size`, whether a `File?`
exists, and any other output that holds no file of the task. If a command, a scatter, a condition, `cpu` or `memory` needs one of them, the calls behind it are appended then.
So is a call that comes `after` one with an expression that can still fail, and a scattered call that references all samples.
A scatter that follows one with named groups waits until its items are known, if they can be names.

A group stays open while it may lack a call or a published file. An unexpanded scatter whose items can be names counts as such a call for every named group.
The name of a sample whose calls are all skipped, or that a scatter without calls filters out, is a group without tasks.

A task's output section is evaluated after its commit. The call itself therefore checks that each file which it returns, reads,
measures or takes from `glob` by a constant index exists, that a `File` is no directory and a `Directory` no file, that text is
UTF-8, and that a number or a Boolean parses. If a sample has or depends on any other operation
that lacks an operand, such as `read_json` or `ceil(size(bam))`, its group stays open until that is evaluated. So does every group
while an unknown output of the workflow may name a call's file, such as a `String` that is read from a call which is given one,
or while the items' names are unknown in a scatter without calls.

If a failed sample leaves the result of `select_all`, `flatten` or `as_map` without a value, a scatter over it, or over its `as_pairs`,
`keys` or `values`, still runs for the other samples' items, once nothing else can run. So does a lookup of their keys. Its length and the positions
of its items stay unknown, which blocks `length`, an index and `zip`.

If a failure leaves an item of a scatter unknown, and that scatter continues another one's groups, those among them without an item are not released.
If its items are distinct strings that do not only repeat those groups' items, as when a command prints them, this includes the groups of every scatter over strings.
If its items hold strings and none is known, no named group is released.

If a failure leaves an output without a value, the other samples' files from which it is built are still published. Those among
which the failed call would have chosen are not, and [their samples are withheld](bugs/wdl-sample-released-without-its-chosen-file.md).

### Files of the client's host

A command can print any path, so a string becomes a `File` only if you named that file or object:

- as an input, or as a string in the inputs or in the WDL source outside commands, except a relative path in a task's output section;
- in an input that is a text file of at most 64 MiB, such as a sample sheet;
- or by a directory above it: an input, `--allow-path`, or that of a source file in WDL 1.2 or later.

Expressions see each file as the invocation first saw it, so a sample sheet may be replaced during
the run. An append stages its calls' files anew. If one is missing, or if a call or an expression would get other content than an
earlier one did, the run exports its finished outputs and fails.

The default of a task's `File` input is staged like a given one. An absolute default is a path of the sandbox instead if the task has an
image, or if it lies in a system directory such as `/usr` or `/etc`. So is a relative default before WDL 1.2, as in miniwdl.

Relative paths start at the current directory, and from WDL 1.2 on at the source file's. A file that does not exist is an
error even for a `File?`, unless it lies in an input directory or in that of a WDL 1.2 source file.

### Differences from miniwdl

| In `forerun wdl` | What to do |
| --- | --- |
| Files from one directory stay together, but unrelated inputs do not share a directory. An index from elsewhere, such as `a.bam.bai` for `a.bam`, is linked beside its file, unless two inputs are named `a.bam`. It keeps its own path as a value. Any input with that first name part counts as an index, except reads, alignments, variants, tables and compressed files. | Do not compare paths or list an input's directory. Keep each index beside its file. |
| One failed iteration of a scatter does not block the calls that reference only the others. It still fails the run. | Use `after`. |
| A background process that outlives the command fails the call. | `wait` for it or `kill` it. |
| A call keeps at most 10,000 files. | Archive them. |
| In `glob`, `[^a]` negates as in bash, and a class such as `[[:alpha:]]` is refused. | List the characters. |
