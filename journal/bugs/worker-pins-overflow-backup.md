# The workers' pins of generated files made a restored job fail

**Found by** a model-run check of the pins.

**How it showed.** A job read 8,000 files in `/var/lib/texmf` on 12 workers. After a backup and a restore it failed on unchanged hosts. 160 files on 600 workers give as many pins.

**Cause.** [Each file takes a pin for each worker](pins-generated-files-mix-versions.md), and a backup of a job with over 90,000 pins carries none.

**Fix.** The stores keep the workers' pins in a second pin set, because a hashed key does not show its kind. A backup takes both sets. One pin for each worker was rejected on paper: the set of used files grows during the job.

The scheduler also compared every worker with the pins after each reply that held a new one of these. It now compares only the workers that the reply concerns.

The first fix gave the workers' pins only the remaining room of the command that creates the job. One that did not fit was taken anew after the restore, so a change of its file in between went unnoticed.
A store now sends them ahead in commands of 1 MiB, and the job's command names their digests and moves them. Adding them afterwards was rejected on paper: the job would run without them if the restore were interrupted.

**Cost.** A restore that is interrupted and never repeated leaves up to 16 MB in the stores' records. Beyond 1 million of these pins, the restored job needs `retry --accept-changed-mounts`.
A test that starts three stores, restores 1,090,000 pins and reads them back took 10 s in one run on a loaded machine, and one with 90,000 took 3 s.

**Tests.** `test_pins_of_workers_that_exceed_one_command_are_restored` in `tests/cluster/test_store_records.py`, `test_pins_of_workers_do_not_displace_the_other_pins_of_a_backup` and the two after it in `tests/unit/store/test_tool_pins.py`, and `test_pin_of_a_generated_file_compares_only_its_worker` in `tests/unit/partition/test_tool_table.py`.
