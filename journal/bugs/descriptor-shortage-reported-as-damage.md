# A shortage of file descriptors was reported as damage to the records

**Found by** a model-run check of the stores, and reproduced by lowering a running store's `RLIMIT_NOFILE`.

**How it showed.** Once the limit was back, the store's status said "repaired damage: [Errno 24] Too many open files" for an intact disk.

**Cause.** Every `OSError` of a flush or a scrub of the record file counted as damage. The blobs already excluded `EMFILE`, `ENFILE` and `ENOMEM`.
The same mistake made a starting store take its record file for damaged, and its promised generation for 0. Those two were shown only with an injected error.

**Fix.** The records use the blobs' rule. After such an error the writer still replaces the file, and a starting store inspects its disk again.

**Cost.** None is known.

**Tests.** `test_shortage_of_file_descriptors_is_not_reported_as_damage`, `test_resource_shortage_is_neither_a_damaged_copy_nor_an_absent_promise`.
