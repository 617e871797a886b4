# A sample was omitted on the word of a version that the job did not use

A model-run check of the workers let an old version of a checking tool reject the first sample with status 65, and then upgraded the tool. The job pinned the new
version, which accepts that sample, and committed a cohort result without it.

**Cause.** Errors pinned nothing, so that `retry` accepts a repaired tool. But an omission enters a result.

**Fix.** In a job with `max_failed_inputs`, a failure becomes omissible only once the tools that all of its data errors saw are pinned, by the same ballot as for a
result. If any of them saw another version, the task gets its three attempts again. If no two domains agree, it fails without being omitted.

**Rejected.** Opening the ballot at the first data error would let a majority of broken workers pin their version before a good one had tried the task. It opens after
the untried workers have failed too.

**Cost.** One exchange with the workers and the sink before the first omission, not measured. After the repair of a tool that has only ever exited with 65, such a job needs
`retry --accept-changed-mounts`.

**Test.** `test_omission_rests_only_on_failures_with_the_pinned_version`.
