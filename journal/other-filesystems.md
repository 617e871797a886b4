# Workers on Btrfs and XFS, and without root

The tests of staging, inputs, images and trees normally run as root on ext4, which has no reflinks. They were run with their temporary directory, and so the workers' data and caches, on loop images.

On Btrfs most of them failed. A supervisor opened its directory before it staged the files, and listed it through that descriptor to clear it. Btrfs lists only the entries that existed at the open, so nothing was
cleared, and the next command failed with "File exists". It now opens the directory again. `test_filesystems.py` covers that wherever `mkfs.btrfs` is installed.

| Run, after that fix | Result |
| --- | --- |
| XFS: staging, shared inputs, pinned trees and large files | All 363 passed. |
| Btrfs: those, mounts, links, keys, images and outputs, in several runs | One test expected equal inodes, which reflinks do not give. It now asks for the overlay. |
| ext4 as `nobody`, with an empty cache: 594 tests of trees, keys and staging | No failure was due to the user. |

The last two runs also showed two faults that occur on ext4 as root: a `NameError` in place of the refusal of a link, and a test whose FIFO a writeback opened. Both are fixed.
