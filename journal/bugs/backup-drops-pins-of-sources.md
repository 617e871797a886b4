# A restored job called unchanged sources changed

A model-run check of backups found this. An open job had read 91,000 sources. After `backup` and `restore`, a new task failed because its source's digest had once "started with 6c6f7374", which spells `lost`.

**Cause.** A backup dropped all pins above 90,000, a limit from the time when a job was created by one command. Every name then had the version `lost`, and every source of an open job has a pin.

**Fix.** A backup has every pin, and the command that restores it is split like any large one. Only a backup asks for pins now; other readers of a job had received them too. In an earlier backup that has lost its pins, sources are unpinned. Their sizes and times or ETags still bind them.

**Cost.** For 400,000 pins on a busy machine: 6.4 MB, 0.5 CPU seconds on a store to export them and 1.0 to import them. They first travelled in one message, [which failed above about 4 million](backup-fails-above-four-million-pins.md).

**Tests.** `test_restored_job_has_every_pin_and_keeps_those_of_sources_when_it_accepts_changed_mounts` and `test_backup_that_has_lost_its_pins_matches_no_large_file_but_any_source` in `tests/unit/store/test_tool_pins.py`. They replace `test_restored_job_has_its_pins_or_matches_no_version`, which asserted the loss.
