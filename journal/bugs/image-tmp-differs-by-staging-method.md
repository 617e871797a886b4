# An image's /tmp depended on the staging method

Found by a model-run check of suspected faults. With two workers on `overlay` and two on `copy`, equal tasks of one job committed two outputs.

As a layer, the image showed through the staged `/tmp` and `/var/tmp`. Without an overlay those were left out. The same held for `/forerun`, so
an image could add files to the working directory on some workers.

`copy` now copies the image's temporary directories, as it did its home, and unpacking drops `/forerun`. Hiding `/tmp` under every method would have
been cheaper, but a container shows it, and `HOME` is often there. The cost is a copy of those files for each execution under `copy`; it was not measured.

Test: `test_every_method_shows_the_same_temporary_directories` in `tests/unit/executor/test_images.py`.
