# A result in transit counted twice against the free space

**How it showed.** While stores with 887 MB available copied a result of 600 MB at 30 MB/s, they reported `full` and refused 20 of 35 submissions of one task.

**Cause.** A write reserved its whole size until it ended, and each measurement of the disk already included the part that was written.

**Fix.** Each flushed segment moves from the reservation to the written bytes. Only the segments in progress can still count twice, which is at most 12 MiB. None of 25 submissions was refused.

Allocating the whole file at once would have needed no accounting. It was not built, because glibc emulates `posix_fallocate` by writing to every block where the file system lacks it.

**Test.** `test_result_in_transit_takes_its_space_once`.
