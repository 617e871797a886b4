# Tools that write dates

Only the warning remains. The [durable frontier](durable-frontier.md) has replaced the protection of such outputs, which 2a12099 has.

## Problem

Six of twelve real tools failed their audits through dates, or passed when both executions started within one tick of the date. FastQC
passed on its eighth attempt. Such an output is verified, but cannot be recomputed once its workers are gone. Faking the clock had
given wrong results of its own.

## Recognizing such a step

| Criterion | Outcome |
| --- | --- |
| A task passes after two mismatches | Rejected by arithmetic: at 0.5% failed audits, 50 of two million healthy tasks do. |
| The step's mismatch rate is high | Rejected: it needs a threshold, and one corrupting worker of three gives 67%. |
| Neither execution of a failed audit had the output that was later verified | Chosen. A faulty machine spoils one execution of a pair, and a date spoils both. |

Two faulty machines in one pair also meet it, as some simulated runs showed. That costs a warning, which is withdrawn once most of the step's failed audits
had one correct execution. It used to stay, because it also decided what was retained. An output with only two
possible values never meets it, but can be recomputed in a few tries. A step whose first audits all pass by chance is not noticed.

## The fixes

Outputs that hold only the day, as those of freebayes do, pass every test that compares two runs. The test therefore runs each script in two
time zones 26 hours apart. The script that sufficed for MultiQC 1.14 did not for 1.35, which adds a UUID, a Parquet file and the time in a
gzip header that is embedded in base64.

## Redirected logs

Reading the target from `/proc/PID/fd/2` was rejected, because a tool that fails at once is gone before it is sampled. The script's text is searched
for redirections instead, with each variable as a wildcard, and the newest matching file is shown. A target that is only a variable is not found.
The log also feeds the classification of the error: before, `2> log` made an I/O error look like bad data, which could omit a sample.
