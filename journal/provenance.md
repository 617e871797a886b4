# Provenance in the ledger, and the export of one sample

Figures come from a shared 32-core VM at load averages of 20 to 110. Unless stated otherwise, the job is
`nightly --time-scale 0`: 2,000,417 synthetic tasks in 8 partitions, with 40,000 groups.

## Where provenance is stored

A script and its external files are already in the compiled job, so the client joins them to the commit records when it
exports. The log gains only what a worker observed. Copying the definition into each commit record would have put it on the
schedulers' hot path, and stored it twice.

Lines of synthetic tasks are still built column by column. Three alternating exports to `/dev/null` took 8.4, 9.4 and 10.8 s
before, and 10.5, 8.3 and 8.3 s after, so any change is below the noise. A command's line needs Python bytecode: 23 µs of CPU
and 920 bytes, for the 200,065 commands of `lab` with fabricated commit batches at a load average of 100. The profile is flat.

## Making `verify` cover the new fields

The output digest says nothing about the script that produced it.

| Option | Outcome |
| --- | --- |
| Fold the definition into `input_digest` | Rejected: the released formula would change, and schedulers would have to read specs. |
| Chain each line's digest to those of its inputs | Rejected: one report of the main job descends from 5,000 samples, and `explain` would have to hash all their tasks. Without a signature it stops no forger either. |
| Hash the line's raw bytes | Rejected: a ledger that has passed through a JSON tool would no longer verify. |
| Decode the line, encode it again, and hash that | Chosen. For an untouched export it equals the hash of the raw bytes. |

Synthetic lines get no digest unless they are reused or omit an input. It adds a fifth to their size, and a reused
line takes 4.9 µs of CPU instead of 2.1 µs.

## How much ancestry one sample gets

A line with a pseudonym for every ancestor proves the most, but a report of the main job descends from about 70,000 tasks of
its panel, and every sample would carry them. A hash of a task's id is no pseudonym either: 40,000 sample names can be tried in
no time. So the ancestry ends at another group, whose task appears as its output digest. That sample's ledger has 55 lines and
411 kB, nearly all of it the digests of two joins.

The first idea was to hide other groups' lines and to show ungrouped tasks whole. Common pipeline shapes leak in four ways:

- A cohort step names every sample in its inputs and script, and can name its output files by barcode.
- Demultiplexing has no sample among its ancestors, and still names all of them.
- A tumour's own script names the normal.
- A user forgets `group` on one task.

The graph decides the first. The others need the text to be searched for group names. Substrings fail in both directions (`S1`
in `S10`, `NA 12878` quoted as `NA\ 12878`), so names match as sequences of words, and the longest match wins. A false match
only withholds a script. An identifier that is no group name cannot be recognized, so file lists of shared tasks and scripts of
cohort steps are always withheld. The cost is that a harmless cohort script is visible only through its digest.

Withholding every own script that reads another group was rejected: a reference index in a group of its own would hide every
aligner's command. Those names are masked instead.

At first only the groups in a task's ancestry were masked, so a script with a sample sheet in it was exported whole. Below a
cohort step every group is an ancestor, so there the same script lost its names and kept the birth dates beside them, and a
group called `2` masked `head -n 2`. Masking now applies only to groups that the sample reads directly. Any other name withholds
the script, an external file's path or an unpublished listing, and their digests remain. Single letters and numbers below 100
identify nobody and are ignored.

## Finding one sample among 2M records

The sink has no index by task, and adding one would cost every commit. A sample and its joins lie in few partitions, so the client
scans only those, stops at the last task that it needs, and keeps each task's log position and digest.

| First request for a group | Time |
| --- | --- |
| Decoding 2M ids and groups into arrays | 0.7 s |
| Scanning 96 batches of two partitions | 0.4-0.7 s |
| Splitting 40,000 group names into words | 0.3 s |

Keeping that last table took each further export from 0.34-0.40 s to 0.18-0.21 s. As commands, `status --group` takes 1.6-1.8 s
and `results --group` 2.3-2.5 s (`benchmarks/export.py`). `explain` went from 1.4 s to 1.8 s in one comparison, since it now builds
a ledger line. Commit batches also hold logs and small files, so the first scan of a job with 2M talkative commands will be
several times slower. That was not measured.

## An index of the log

With logs in their own blobs, a partition of a night of commands still has 75 MB of batches in 6,000 entries.

| Option | Outcome |
| --- | --- |
| Each entry lists its tasks | Rejected unbuilt: entries pass through etcd, and stay in every store's memory until they are sealed. |
| A list blob for each entry | Rejected unbuilt: a lookup would still read thousands of blobs. |
| The stores build an index when they seal | Rejected unbuilt: they would decode every batch, and a running job has 1,023 unsealed entries. |
| The owner adds an index of its last entries after 64 of them or 4,096 tasks | Chosen. A reader scans what no index covers, so a takeover and an old log need no case of their own. |

A job of reused commands then had entries of 8,192 records, and `results --group` took 3.4 s. Decoding only the requested records
cut the decoding from 0.9 s to 0.2 s, and an entry now has at most 2,048 commands. With 2M commands on a loaded machine, `logs`,
`explain` and `results --group` took 1.0 to 1.5 s as commands, apart from two of 2.4 and 2.5 s just after the schedulers had restarted.

## Telling a follower that a sample is complete

A flag on a group's last line fails, because partitions interleave differently in each export and a line must never change.
The group's size on each line works, but adds 5% to the ledger and leaves the counting to each reader. The follower now counts,
only when asked to, and reports a group after its files are durable.

## The summary by step

Jobs have no step field. Stripping numbers from ids merges `call/chr1` and `call/chr2`, but also `pass1` and `pass2`, whose
memory may differ. The level in the graph separates the two cases. One row for each declared `memory_mb` was the first design,
and would give 40,000 rows to a job that computes it from each input's size.

Schedulers could keep the totals, but they load no names, and the totals would enlarge every commit's transaction. The client
computes them, at 2.5 µs for each command plus reading the log. `status` must stay fast, so a large job's summary is computed
only on request.

## RO-Crate

The metadata is a flat JSON graph, so it is written directly; the `rocrate` package would add `requests` and `jinja2` to every
worker. The tests read the crate with that package and check it with roc-validator. The validator fetches the JSON-LD context by
URL, so the test fills its cache from the copy in `rocrate`, runs it offline, and fails on any use of the network.

It refused three drafts. A `SoftwareApplication` needs a URL and a version, which a script lacks. A `SoftwareSourceCode` must be a
`File`, so scripts became files of the crate. Those had to be in `hasPart`. All 93 required checks that run now pass; three
others, for web resources and detached crates, are skipped. Its recommendations include an agent, a publisher, a license and tool
URLs, which forerun does not know and does not invent.

## The rules in 0.5.0

### Names of other samples

A sample's ledger leaves out what names another sample. forerun knows no identifier but the `group`, so set it on every task
of a sample.

| Task | What its line leaves out |
| --- | --- |
| Any | In `tools`, the path of a mount or program, an image's tag and the name of a variable, if they name another group. Likewise a `step` that is no part of the id. |
| In the group | `command`, if it names another group. The name and `path` of an external file, and the list of unpublished output files, likewise. |
| In the group, and reading another group's task, as in a tumour-normal pair | The same, but `command` stays if it names only that group. The name is replaced by `<other>`, and the id of such an input by its digest. This also holds for the task's descendants in the group. |
| Without a group, such as a reference index | The list of its output files. Also `command` and `external_files` if either names another group. |
| Without a group, and descending from another group, such as a cohort step | The same, but always `command` and `external_files`. |
| Without a group, with an id that names another group | Everything. It counts as that group's task. |

A text names a group if it contains, in any case, a `/`-separated part of the group's name that the exported group does not
share. That includes `-sNA12878` and `\tNA12878`, but not part of a longer number. A name of one letter or up to two digits, and
any name in a task's id, must be a whole word. In doubt the text is left out: with a sample `2`, so is a script with `head -n 2`.
In the group's own tasks, a part of one of the group's ids is no name. Of two groups that differ only in case or punctuation, only the exact spelling
is the exported one. The group's own ids and published files are never changed.

| Added field | Meaning |
| --- | --- |
| `scope` | On every line: the `group`, and as `task_count` the number of lines that `verify` expects. |
| `redacted` | The fields that differ from the job's ledger. A line without it has the same `record_digest` as there. |
| `command_digest` | SHA-256 of the original script, if `command` is redacted. |

### The files of a crate

| Path | Content |
| --- | --- |
| `ro-crate-metadata.json` | One `CreateAction` for the run, and one for each task with its script, tools, inputs, outputs, time and memory. It is written last. |
| `results/`, `ledger.jsonl` | The group's export, for `forerun verify`. |
| `workflow.jsonl` | The main workflow: each task's id, inputs, command and external files, redacted like the ledger. It is not a runnable job file. |
| `scripts/`, `README.md` | Each task's script, and a description of these files for the recipient. |
