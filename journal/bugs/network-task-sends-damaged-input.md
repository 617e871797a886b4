# A `network` task sent an input that the worker's disk had damaged

Found by a model-run check of the promises on faulty disks. It changed one byte below the filesystem of a worker that had cached a committed report. The task
uploaded the changed bytes. Both executions wrote the receipt `sent`, so the job succeeded without a failed audit.

A worker trusts the stat data of a cached blob for an hour, because the audit catches damage. What leaves through the network does so before any audit.

The supervisor of a `network` task now hashes every staged input and external file, inside the sandbox and after the slot has been granted. It drops their cached pages first.
A mismatch is a fault of the worker, which hashes its blobs again and fetches the damaged one.

| Option | Verdict |
| --- | --- |
| Hash the blobs before staging | It misses the private copies, the copies in shared layers, and the whole wait for a slot. |
| Hash what the command will open (chosen) | One place covers every method of staging. |

Cost: such a task reads its files from the disk once more, in its slot. Other tasks pay nothing. Damage after the hash, or in a tree or an image, is still left to the audit.

Test: `test_network_task_does_not_start_on_a_damaged_file` in `tests/unit/executor/test_staged_content.py`.
