# Checking one sample

## Problem

A run reports one unreproducible step at a time, after 12 attempts, because its descendants never commit. A pilot of two samples also passed by luck with timestamps in three steps.

## Without a cluster

A cluster would have to release unverified bytes to continue past a differing step. So `check` drives one worker's executor in its own process, as `debug` does. Consumers start on the first
execution's output, and the later executions run beside them. It finds the six steps of the panel pipeline in one pass.

Each execution first scanned the system's tree again, so a chain of 50 instant commands took 22 to 29 s. Pinning the trees once gave 4.0 to 4.6 s, of which 2 s separate the executions.

## What it varies

| Difference of a real pair | How | Rejected |
| --- | --- | --- |
| The second | 2 s after the first execution's end, for zip's even seconds | |
| The day and the minute | A `TZ` whose daylight rule of 17:47 hours starts now, and lasts a few hours because it applies in every year | Two constant zones: `tar --mtime=2000-01-01` and the times of inputs would differ. 24 hours: Java refuses over 18. A faked clock: timers hang. |
| The day in UTC | A search of each output's first 64 KiB for about 30 spellings that the task was not given | Whole files: 20270110 is also a position on most chromosomes. |
| The filesystem | Directories are listed by name, and then in reverse | A second filesystem: `/dev/shm` may be too small. |
| The host's memory | 1.5 times as much, if the task declares none | |
| The duration | A report that a filter would edit counts as different, since cutadapt can print 0.00 s twice | Pausing the command would trip its own timeouts. |

Java takes only the present offset from such a `TZ`, so a Java tool that formats a constant time in local time is reported wrongly.

## Naming the filter

The filters are applied to both outputs, and those that changed a file which is then equal are named. If a difference remains, a third execution with the first one's order of directories
tells whether `directory-order` removes it. What no filter removes is shown as the filters leave it, so a date does not hide the cause.

## Joins

A join's command names every sample. Running its real ancestry would run the job, and read every sample's files.

| Attempt | Fails for |
| --- | --- |
| Remove the other inputs, and their words from the command | A loop over the samples' names |
| Copies of this sample's outputs under the other ids and names | `bcftools merge`, which refuses duplicate samples. It also costs as much as the real join. |
| A second sample | |

In WDL the paths are in `write_lines` files, and a join may need every sample's values before it exists. Reducing each scatter would break `zip(samples, align.bam)`, so the inputs are
reduced instead. An array may have that length by chance, so [its use decides](bugs/check-cuts-unrelated-array.md).
