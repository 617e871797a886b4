# A directory in `files` showed the cluster's keys to a command

Found by a model-run check of the promises on keys. A project kept its scripts and the output of `cluster init` in one directory, and a task archived it.
The released archive had every key, that of the CA included. An `in_place` directory with a copy of `client.json` did the same.

Only the scans of trees looked for keys. Stored files were not checked at all, and in-place files only by their paths.

Staging now applies the test of the scans (`is_cluster_key`) to every external file of up to 64 KiB, whether it is stored, in place or an object. A key in a directory is left out,
as in a mount. A key that `files` names directly fails the task, because a missing file would be a riddle.

A refusal at submission was rejected as the rule: the client never reads in-place files and objects, the manual promises that copies are left out, and it would not protect jobs that are already stored.
So a stored directory still takes its keys to the stores and the workers' caches, and no further. A `key.pem` names no cluster, and is recognized only beside its `ca.pem`.

Cost: each worker reads each small external file once.

Tests: `test_keys_of_the_cluster_are_left_out_of_an_external_directory` and `test_key_that_a_task_names_itself_is_refused` in `tests/unit/executor/test_staged_content.py`.
