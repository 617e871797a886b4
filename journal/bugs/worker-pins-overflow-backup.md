# The workers' pins of generated files made a restored job fail

**Found by** a model-run check of the pins.

**How it showed.** A job read 8,000 files in `/var/lib/texmf` on 12 workers. After a backup and a restore it failed on unchanged hosts. 160 files on 600 workers give as many pins.

**Cause.** [Each file takes a pin for each worker](pins-generated-files-mix-versions.md), and a backup of a job with over 90,000 pins carries none.

**Fix.** The stores keep the workers' pins in a second pin set, because a hashed key does not show its kind. A backup takes the job's pins first, and as many of the workers' as fit. One pin for each worker was rejected on paper: the set of used files grows during the job.

The scheduler also compared every worker with the pins after each reply that held a new one of these. It now compares only the workers that the reply concerns.

**Cost.** A pin that did not fit is taken anew after the restore, so a change of that file on that worker in between goes unnoticed, as on a new host. Times were not measured.

**Tests.** `test_pins_of_workers_take_only_the_remaining_room_of_a_backup` in `tests/unit/store/test_tool_pins.py`, and `test_pin_of_a_generated_file_compares_only_its_worker` in `tests/unit/partition/test_tool_table.py`.
