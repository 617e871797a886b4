# WDL as one open job

## The problem

A [series of jobs](wdl.md) put a barrier behind every value. In a workflow with a QC gate, the fastest sample's next call waited for the slowest sample's gate and its audit. Each job also committed every earlier call again,
and had to distrust reuse: a value could be replaced, and tools could change, between two jobs.

## The design

`JobPlanner` expands the whole workflow with the commits so far, and appends what the job lacks. It needs no cluster, so the ordering tests drive it directly, with commits in random order.

| Question | Answer | Rejected |
| --- | --- | --- |
| Which results give values? | Committed ones. The job never replaces those, so a value needs no edge and no check. | Verified or speculative ones: an appended task cannot be rolled back into another command. |
| When is a sample released? | Its group stays open while it lacks a call or a file, or while an operation in it lacks an operand. | Proving that `ceil(size(bam) * 2)` cannot fail. That saved a job, and now saves one poll. |
| Which tasks does a later append name? | Those that a pending node references, and the inputs that their outputs can pass on. Only those have `keep`. | Keeping all: the stores would hold every BAM until the night ends. |
| What orders a call after one whose files it does not read? | `after`, if both are in one append. Otherwise the call waits for the commit. | `after` for whatever is uncommitted: the edges would depend on timing, and a repeated run would reuse less. |
| How does a failed run end? | Closing completes every group, so each that lacks a call gets a task that fails. It follows the failed call, so it counts as blocked, and `retry` releases nothing. | Leaving the job open or cancelling it: a reader of groups could not tell a failure from a pause. |
| How does an interrupted run continue? | It reads the job's submissions from its directory, and adopts the job if the sources, the staged files and each call's line are the same. | Always a new job with reuse, which loses the running calls. |
| What does a round cost? | A task is rendered when it is appended and once more after its commit. Files and images are hashed once. Commits are collected for as long as the last round took. | Expanding only the affected sample. Gathers and labels are global, so that needs a second dependency graph. |

A job has at most 4,096 appends. After 1,024, they are 1/200 of the run's age apart, unless nothing runs.

## What it costs

- The client must run until the last value is known. A workflow with `disks: size(bam)` used to be one closed job, whose samples were released without a client.
- A file that a result selects as an output is published by a `+publish` task. The next job used to publish the call itself.
- A call that reads a file of one with a failing `read_json` may commit, and is exported. Its sample is not released. The last job used to omit it.

## What was deleted, and what was not

Deleted: the series with its convergence checks, groups named `/incomplete`, tasks for filtered samples, failed calls that fail again, the static proof that an expression cannot fail, and from the scheduler and reuse, `required_digests`,
`keeps_programs` and `continued_job_id`.

The rest of the inference was expected to go too, but it does not serve the series:

| Module | Without it |
| --- | --- |
| `references` | Every sample would wait for any pending call whose output is an output of the workflow, such as the cohort's. |
| `partial_collections` | One failed sample would block a scatter over `select_all` for all others. |
| `origins` | The sample `1` and the chromosome `1` would share a group. |
| `preconditions` | A consumer would commit although its producer's `read_int` fails, and an unused output could only be audited or unchecked. |
| The search for a path in `ordering` | Each consumer of a subworkflow would have an edge from each of its tasks. |

With the planner, continuation and `keep`, the package is about as large as before.

A later search for leftovers found almost none. `tests/wdl` executes 97% of the 3,844 statements; the rest is S3, which other tests cover, error handling and rare expressions. vulture reports only what
miniwdl calls. Merging the repeated logic removed 4 lines, and left 5,735. So the target of well below 5,300 is missed, and reaching it means giving up behaviour. The four modules of the table
have 348 lines, so deleting all of them would not reach it either.

## Measurements

On a shared machine with a load of 35 to 45, both versions at once:

| Case | Series of jobs | Open job |
| --- | --- | --- |
| Three samples with a gate, one of which takes 25 s: the fast sample's last commit, three runs | 27.2 to 28.6 s | 0.8 to 1.7 s |
| `wdl.py further --samples 40 --workers 8`, one run | 3.2 s | 0.9 s |

## An independent check

A model-run check repeated the [comparison with miniwdl](wdl.md#workflows-that-others-wrote), with the workflows in the PyPI packages and `tests/wdl/reference.py`. The first harness was not kept, so the cases
are not the same: each workflow ran with every matching inputs file, or else with generated inputs. Those that need a URL or Singularity, or that hang on purpose, were left out. The retyped cases and wdlplay's were not repeated.

| Source | Runs | Equal | Both fail | Differ |
| --- | --- | --- | --- | --- |
| Toil 9.6.0 and pytest-wdl 1.4.1 | 71 | 54 | 14 | 3 |
| janis-pipelines.core 0.13.1, without `cpu` and `memory`, with commands that write their inputs' hashes | 55 | 55 | 0 | 0 |

The three differences are known: a path in an output, a random number, and a file of two tasks that needs `--task`.

| Finding | Outcome |
| --- | --- |
| A command that reads or measures a relative path before WDL 1.2 waited for its own commit. The run ended with "the job '' was closed before it had every call", and in 0.4.0 with an `AssertionError`. | It is an error of that call, which names the path. |
| Chosen maps within an array or a map were matched by position. That blocked a healthy sample, and let one commit although the other map's entry with its key had failed. | [Matched by key at any depth](bugs/wdl-coerced-map-key-bypasses-failed-check.md) |
| A call no longer sees the files of those in `after`, which 0.4.0 documented. | An upgrade step. Staging them would defeat an edge that only orders. |
| Directories of finished, interrupted and failed local runs of 2a12099 and f5c01c94 | Each was verified or continued, and kept its outputs. The earlier `source_digests` are not read, so a changed file that a sheet names moves the old outputs to `previous/` instead of starting a new run. That is an upgrade step too. |

The 99 reproductions of earlier bugs that are not about WDL then ran once each at 65f715ed, without their controls, and 94 held. The other five fail as before, because roots are pinned:
[four of omissions](promise-check-trees.md#reproductions-of-omissions), and `tools_pinned_absence_fails_good_task`, whose program [only a minority of hosts has](donors.md#reproductions).

After the paths of inputs [got aliases](bugs/wdl-input-path-has-dot-of-subworkflow.md), 66 runs of Toil's and pytest-wdl's workflows were compared with 9b454f4a instead of miniwdl. All had the same outcome: 47 succeeded with equal outputs, and 19 failed in both.
