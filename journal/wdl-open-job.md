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

## Measurements

On a shared machine with a load of 35 to 45, both versions at once:

| Case | Series of jobs | Open job |
| --- | --- | --- |
| Three samples with a gate, one of which takes 25 s: the fast sample's last commit, three runs | 27.2 to 28.6 s | 0.8 to 1.7 s |
| `wdl.py further --samples 40 --workers 8`, one run | 3.2 s | 0.9 s |
