# An image's /tmp depended on the staging method

Found by a model-run check of suspected faults. With two workers on `overlay` and two on `copy`, equal tasks of one job committed two outputs.

As a layer, the image showed through the staged `/tmp` and `/var/tmp`. Without an overlay those were left out. The same held for `/forerun`, so
an image could add files to the working directory on some workers.

`copy` now copies the image's temporary directories, as it did its home, and unpacking drops `/forerun`. Hiding `/tmp` under every method would have
been cheaper, but a container shows it, and `HOME` is often there. The cost is a copy of those files for each execution under `copy`; it was not measured.

The rest of the image was writable under an overlay and read-only under `copy`, so a tool that caches beside itself if it can would also differ. Each directory of the image is now an
overlay whose upper layer is in the sandbox's tmpfs. Copying the whole image was rejected: with many slots and a large image, tasks that ran before would no longer fit on the disk.
A hard link or a `rename(2)` between such a directory and the working directory still fails under `copy` alone.

Tests: `test_every_method_shows_the_same_temporary_directories` and `test_every_method_lets_a_command_change_its_image_privately` in `tests/unit/executor/test_images.py`.
