# Client behaviour: waiting, progress, and what `run` keeps

## Waiting

A 10-task job must take under 100 ms, so `wait` cannot poll. It holds a long poll on a store, and samples progress in a
separate task that is cancelled when the poll returns. A paused scheduler therefore delays a progress sample by its 1 s
timeout, but never the end of the wait. The final report comes from the sink alone.

The synchronous client runs its event loop in a thread. Running a loop inside each call would be simpler, but fails in a
notebook, where a loop is already running.

## ETA

Remaining tasks divided by the commit rate does not work under speculation. In one demo run, 0 of 40,033 tasks were committed
after 5 s and 26,888 after 7 s. The estimate is instead the time to execute the remaining tasks at the recent launch rate, plus
the present delay between the executed and the committed curves. It is exact for a steady pipeline, which a test shows. It is
too low for the tail of retries: in that run it said 4 s at 7 s, and the job ended at 18 s. Improving that needs the
schedulers' failure model, which was not worth exposing.

## What `run` does without `--output-dir`

| Option | Outcome |
| --- | --- |
| Delete the cluster directory | Rejected: one forgotten option loses a night's results. |
| Require the option | Rejected: a benchmark needs only the report. |
| Export to a default directory | Rejected: it writes 40,000 unrequested files, and a failed job still could not be resumed. |
| Keep the cluster directory and print the commands that export from it | Chosen. The same rule covers failure, Ctrl-C and a failed export. |

A job that succeeded and is entirely synthetic is the exception, since its outputs are a function of the job file. The
directory is under the user's state directory, because `/tmp` may be in memory or cleared at boot.

## Set-up time

On a shared machine at a load average of about 45 to 65, the first `make demo` took about a minute to reach the demo. Leaving
out the development tools and passing `--no-compile` to pip reduced the installation to 34 s. The two changes were not timed
separately.

`--no-compile` alone was a mistake. With `PYTHONDONTWRITEBYTECODE` set, as in many containers, every node then compiles its
libraries at each start. The Makefile now runs `compileall` in parallel without the libraries' tests, and unsets that variable.
The installation took 35 s, and the client's tests on two cores went from 261 s to 134 s of CPU (one run each).

## A cluster's first job

A chain of 10 tasks took about 55 ms, but twice that as the first job (`latency.py`, quiet). Comparing each process's CPU time and
connections between the first job and later ones showed 30 ms of imports in the client, and about nine TLS handshakes on the critical path.

| Change | First job |
| --- | --- |
| Schedulers import `numpy.ma` at their start; `np.unique` did so on first use | 109-171 ms; its own gain was not measured |
| `Client` connects in the background | 122-173 ms. No gain here, because the benchmark submits at once. |
| Stores connect to each other, and schedulers to a blob server, at their start. The compiler defines Structs instead of dataclasses, and imports `tarfile` only for an image. | 69-91 ms, against 94-154 ms (9 alternated runs each) |
