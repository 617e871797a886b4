# A sample was released without the file that a failed call should have chosen

A model-run check of WDL found this. Each sample's result was `if policy.strict then filter.vcf else call_variants.vcf`, and `policy` failed. Every sample was
released with no file, and `verify` passed. A test even asserted such an empty release.

**Cause.** While an output is undecided, every group is held open. Closing the job completes them all, and only those that lacked a call or had a failed task got a placeholder that fails.

**Rule.** A held group is released only if each of its own expressions has a value, and none of its unpublished files can still become an output. `wdl/candidates.py` finds those
files. It follows an undecided output back through declarations, scatters, subworkflows and the inputs of calls, and stops at each value whose files are known.

| Option | Problem |
| --- | --- |
| Withhold every held group | One failed sample leaves a gathered output undecided, and would withhold the night. |
| Publish all candidates | The sample is released with a file that the workflow might have rejected. |
| Record the alternatives in each unknown value | A failed node has no operands, so each place that creates such a value needs a default, and neither "none" nor "all" is right. |
| Withhold every group that depends on an expression which can still fail | Tried first. It withheld a good sample that looks up its own key in a map which another sample's failure leaves incomplete. Three tests showed it. |

**Cost.** The search runs once, when a run has failed. If a failed cohort call would have printed a `String` output, its unpublished inputs are candidates, so their samples are withheld. They used to be released.

**Tests.** The first three of `tests/wdl/test_closing.py`. They replace the case with the empty release in `tests/wdl/test_groups.py`.
