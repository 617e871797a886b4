# The dashboard

The page has to show a job of 2M tasks on 1,000 workers without slowing the schedulers, whose one thread also dispatches
tasks. All figures are CPU time, from single runs on a shared 32-core machine with a load average of 50 to 115.

## Keeping it cheap for schedulers

Equal requests within 0.8 s share one query of the cluster, and nothing is queried while no tab is visible. The process used to
poll without a pause, to keep its own time series; [the stores now record that](job-history.md). A test sends 200 requests and counts the queries.

Level counts are one `numpy.bincount` over a partition's state array. Counters updated at each state change would make the
reply free, but would put work on every task's path whether or not anyone watches, so they were not built.

The first reply had four lists as long as the graph is deep. That is harmless at 30 levels and not for a long chain:

| Partition | One entry per level | At most 32 bins |
| --- | --- | --- |
| 2M tasks, 30 levels | 10 ms, 288 B | 14 ms, 317 B |
| 250,000 tasks of a graph with 1M levels | 98 ms, 4.0 MB | 0.7 ms, 227 B |

These are medians of 7 calls, encoding included. Commit 5672626 has the alternative: bin in the dashboard, and poll a deep
graph less often. It bounds the average cost, but each poll still stalls a scheduler for 98 ms per partition and the chart
is 10 s old. Binning in the scheduler is both less code and cheaper.

## Keeping it fluid

Nothing on the page grows with the number of tasks: 32 level bins, 240 points of history, 7 rollbacks. Only the worker
grid grows, by one element per worker. That is small enough for SVG and plain DOM, so there is no canvas, no chart library
and no build step. Each update builds a detached tree and patches the differences into the page, because replacing the
nodes would drop the focus, the text selection and open tooltips once a second.

| Case | Chromium's main thread | Dashboard process |
| --- | --- | --- |
| Real nightly job: 2,000,417 tasks, 16 workers, 93 s, a screenshot every 5 s | 35 ms per second | 1.6% of a core; 64 MB, then 244 MB |
| Stub cluster: 1,000 workers that all change each second, 1M levels | 39 ms per second; 1,483 elements | 143 kB per status reply |

The 180 MB are task names. Schedulers know a rollback's root only by index, and naming it loads its partition's names.
Keeping the names packed, without a Python string for each task, brought the process to 100-108 MB for the same job, and 129-142 MB
after a sample's lookup, at 1.4% of a core.

## Downsampling

A rollback is a sharp peak of unverified tasks, which keeping every second point would eventually erase. The history keeps
the peak of each interval instead, and plots rolled-back attempts cumulatively.

The first version divided the elapsed time by 300 at each pass. Its test failed on gaps of 500 s or more in a history of
50,000 s: the interval boundaries moved at each pass, so the gaps between old points compounded. Intervals that are powers
of two nest, and the test passes.

## The time left

Superseded by [time-left.md](time-left.md), except for the term for repeated audit failures.

`wait` had an estimate, but built it from its own successive reports, which `status` does not have. It is now a function of the stored
history. The table gives the median absolute error as a share of the job's duration, from replaying one recorded run of each workload
with sleeping tasks. The last two runs had failovers, because the machine starved their schedulers.

| Estimate | `nightly` | `--samples 1600` | `lab` | `mesh` | `--samples 4000`, 600 slots | `storm` |
| --- | --- | --- | --- | --- | --- | --- |
| Remaining tasks at the mean commit rate | 7% | 6% | 12% | 3% | 16% | 19% |
| Remaining tasks at the execution rate, plus the commit delay | 10% | 8% | 4% | 7% | 29% | 23% |
| The same, plus half a delay for each expected repetition | 6% | 6% | 2% | 5% | 24% | 19% |
| The same, plus a whole delay (chosen) | 3% | 3% | 2% | 3% | 25% | 15% |

The second row is the method that `wait` had. It was short by a constant 9 s of 88, which is 15 minutes of a real night. Of the 100,000
tasks that are unverified at the end, 500 fail their audit and two or three fail it twice, so the job ends about two delays later. With
n unverified tasks and failure rate p, the expected number of repetitions is the sum over k of 1 - exp(-n p^k). The factor was chosen on
these same runs. The window of the rate, from 30 s to the whole run, changed no figure by more than one point.

The commit rate gives nothing before the first commit, and those samples are not in its row. No row knows the critical path, which
decides the last two columns.

## Running tasks

"Running 3,035" on 60 slots counted every launched task. A scheduler does not know which of its short executions a worker has started.

| Option | Why not |
| --- | --- |
| Count the first executions that fit each worker's slots | Each of four schedulers claims the same slot. It also scans the delayed audits, about 100,000 on the main job. |
| Workers report their running executions | Five more messages a second for each worker and scheduler. |
| The executions that workers already list after 0.2 s, plus the slot time per second of the shorter ones (Little's law) | Chosen. Exact for long tasks, and an average for short ones. |

Queued tasks count as ready, so the states still add up. On `lab` with 40 slots the figure is 18 to 25; audits take the rest.

The retry that "ran" until 99% of the job was really at the back of its rank's queue, three times over. A task with an error now launches
first. In a simulated step of 200 tasks, a failure of the 21st was final at 99% before, and is final before 50%.

## Causes of failure

A diagnosis quotes the command and the sample, so no two are equal. Its first line alone is nearly always "the command failed". The key
is therefore that line, the exit status and the last error line of stderr, with names and numbers replaced. Indented lines are skipped,
because every Java stack trace ends alike. The server groups and searches, and the page gets 100 rows and one message.

## What the screenshots changed

- With two stores dead, the notice said "3 stores down", because the survivor was not ready either. It now names only the failed ones.
- "Live" depended on the age that the server reported, so it stayed while a request hung. The page now times its last reply. It says
  "Not live" 1.4 s after two stores are killed, and 2.4 to 3.2 s after they are paused.
- Wait reasons come and go each second. As a list they changed the summary's height and moved every panel below, so they
  are one line that is always present.
- The level panel was empty once a job had ended, because schedulers drop the job. It is now hidden then.
- Running tasks were 5,568 of 2M, a sliver of the progress bar. They are legible only on their own scale, which they have.

## Access

The token is the first path segment. A cookie would be sent to every other port on localhost, and a token in the fragment
would leave the page and its scripts unauthenticated. The path does reach the browser's history, so the token lasts for one
process only. The CSP requires Trusted Types and allows no policy: an assignment to `innerHTML` throws, and the browser
tests fail on any script error.

## Limits

The 1,000 workers and the input-mismatch alarm were stubs, and only Chromium was tested.

## The rules in 0.5.0

### Dashboard

The page updates once a second, needs no internet access, and shows times in the browser's time zone. It follows the newest
running job until you select one or that job fails, and its URL holds the selected job and sample. Without a majority of
stores, or after 3 s without a reply, it says "Not live" and dims its figures.

| Panel | Note |
| --- | --- |
| Jobs | The filter matches an ended job's name, id or state, or its day or month of submission. |
| Failures | Select a cause to list its tasks, and a task to read its diagnosis. |
| Tasks by level | Level 1 holds the tasks without inputs. *Launched* tasks run or are queued for a slot. |
| Largest rollbacks | The attempt that caused each one, and the figures of the report's `largest_rollback` |
| Workers | A pale square is an idle worker. The most severe states come first. *Assigned* executions include queued ones. The filter matches names, failure domains and states. |

| Task state | Meaning |
| --- | --- |
| Committed | A final result, recorded by a majority of stores |
| Verified | It and its ancestors have passed their audits. It commits with its sample's other tasks, and may run again until then. |
| Unverified | Has an output, but it or an ancestor awaits an audit. Its consumers may already run. |
| Running | Occupies slots, and has no output yet. Audits take about half of the slots, and a task can take several. |
| Not started | Waits for an input, the speculation throttle or a slot (*ready*), also in a worker's queue. A rollback returns tasks to this state. |
| Failed, Blocked | Exhausted its retries; descends from such a task |

### Samples and tasks

A sample is *released* once all the tasks of its group are committed.

```
$ forerun status --find S10
group S10 is in 2 jobs:
  JOB                       NAME     SUBMITTED         SAMPLE
  20270108-060212-5bf7ad9f  rerun    2027-01-08 06:02  released
  20270107-220005-429b6ad8  nightly  2027-01-07 22:00  failed
```

Only an exact name gets a state. Otherwise the lookup lists up to 20 names that contain the text, in any case. Samples are
searched in every retained job, and the newest 10 jobs are listed. Tasks are searched in the given or selected job.

Within one job, a lookup also shows the failed tasks that the release depends on, and the first 50 unverified tasks that
wait for no other. `explain` adds a task's provenance and its unverified ancestors.

Released samples are not counted for a job of `job-manifest` version 1, or with over 100,000 groups that each span several partitions.
