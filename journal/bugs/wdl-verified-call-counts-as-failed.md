# A verified call counted as failed

A model-run check of the [durable frontier](../durable-frontier.md) found this before any release. `align` had a large BAM and a `glob`, its only consumer failed, and a scatter over the glob never ran.

**Cause.** A failed job commits its other verified tasks only as far as the stores take their cuts within 10 s. WDL listed only committed outputs, and took every other call for failed or blocked.

| Option | Problem |
| --- | --- |
| Make a call with a pending listing a root | Every such BAM would be copied to the stores, and the job would wait if it does not fit. |
| Also list the verified rows of the ended job (chosen) | Such a row can be revoked. |

That is safe here, because its whole ancestry has passed audit, and a series of jobs already distrusts earlier results: outputs are written only when the last job's own results lead to the commands that it ran.
Files that an expression reads are published, and so always committed.

**Tests.** `tests/cluster/test_verified_tasks.py` covers the listing. The whole scenario needs stores of 1.2 GB and a BAM of 700 MB, and was run once as a script.

**Later.** A run is [one open job](../wdl-open-job.md), which takes values only from commits. A call that a pending one references is kept, which is the first option.
