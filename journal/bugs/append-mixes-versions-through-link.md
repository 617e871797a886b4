# An open job mixed two versions through a link that had moved

A model-run check of the fixes found this. One submission named `current/`, the link moved, and an append named `current/panel.bed`.

**Cause.** The files of a directory were recorded only by their real paths, which had all changed.

**Fix.** Each file is also recorded by its path as declared, and its version includes the real path.

**Cost.** A second entry for each file that is named through a link.

**Tests.** `test_file_below_a_link_to_another_directory_is_refused` in `tests/unit/job/test_external_versions.py`.
