# A sample's name prevented its omission

A model-run check of the workers named a truncated sample `heat-killed-2`. Its check exited with 65, but the cohort step failed instead of omitting it.

**Cause.** The word "killed" in a command's output is a sign of the kernel's OOM killer, which overrides status 65. The check had printed the file's name.

**Fix.** A sign does not count where it is only a part of a segment of the task's id.

**Rejected.** Requiring whitespace around the word would miss `oom-killed`. Deleting the id's segments from the text would let a step named `allocate` hide
`Cannot allocate memory`. A sample named just `killed` therefore still blocks its cohort step, which is the safe direction.

**Cost.** None measured; it runs only after a failure.

**Test.** `test_name_of_the_task_is_no_sign_of_a_lack_of_memory`.
