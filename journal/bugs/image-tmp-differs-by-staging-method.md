# An image's /tmp depended on the staging method

Found by a model-run check of suspected faults. With two workers on `overlay` and two on `copy`, equal tasks of one job committed two outputs.

As a layer, the image showed through the staged `/tmp` and `/var/tmp`. Without an overlay those were left out. The same held for `/forerun`, so
an image could add files to the working directory on some workers.

`copy` now copies the image's temporary directories, as it did its home, and unpacking drops `/forerun`. Hiding `/tmp` under every method would have
been cheaper, but a container shows it, and `HOME` is often there. The cost is a copy of those files for each execution under `copy`; it was not measured.

The rest of the image was writable under an overlay and read-only under `copy`, so a tool that caches beside itself if it can would also differ. The first fix made each directory of the image an
overlay whose upper layer was in the sandbox's tmpfs. Copying the whole image was then rejected: with many slots and a large image, tasks that ran before would no longer fit on the disk.
But a hard link or a `rename(2)` out of such a directory still failed under `copy` alone, changes counted towards `memory_mb`, and large files in `/` stayed read-only.

So `copy` now copies the whole image, with its hard links, and those mounts are deleted. Each execution there pays the time and the space of the unpacked image; the time was not measured.

Tests: `test_file_of_an_image_can_be_linked_under_the_method_copy`, `test_every_method_keeps_the_links_of_an_image_and_renames_its_files`, `test_every_method_shows_the_same_temporary_directories` and `test_every_method_lets_a_command_change_its_image_privately` in `tests/unit/executor/test_images.py`.
