# A backup failed for a job with over 4 million pins

**Found by.** A model-run reading of [the previous fix](backup-drops-pins-of-sources.md). An open job pins every source, and so reaches that number in about 30 nights.

**Cause.** The pins, of 16 bytes each, travelled in the job's image, and a message holds 64 MiB. A restore would also have imported them in one command, after rewriting all earlier fragments of that command with each new one.

**Fix.** They travel in pages of about 512 KiB (`sink/pin_pages.py`). A page is refused once the job has cleared its pins, and the reader then starts again. A restore sends the pages ahead, each as one command,
into sets that the job's creation only renames. That checks the upload's id and page count, so no job runs with a part of its pins. Adding them afterwards was rejected for that reason.

**Cost.** A restore that is interrupted leaves its pages in the stores' records, until the next restore of that job id with over a page of pins. A running job's backup may have pins that are newer than its log.

**Tests.** `tests/cluster/test_pin_pages.py`, with messages of 1 MiB. One run with 4.5 million pins on a busy machine took 6 s for the backup and 12 s for the restore, and they outlasted a replaced disk and a restart.
