# Workers on Btrfs and XFS, and without root

The tests of staging, inputs, images and trees normally run as root on ext4, which has no reflinks. They were run with their temporary directory, and so the workers' data and caches, on loop images.

On Btrfs most of them failed. A supervisor opened its directory before it staged the files, and listed it through that descriptor to clear it. Btrfs lists only the entries that existed at the open, so nothing was
cleared, and the next command failed with "File exists". It now opens the directory again. `test_filesystems.py` covers that wherever `mkfs.btrfs` is installed.
