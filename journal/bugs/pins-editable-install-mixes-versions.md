# An editable installation shadowed a pinned Python module

Superseded by [two donors for each tree](../donors.md). The code and the tests named here are at 2a12099.

**Found by** a model-run check of commands.

**How it showed.** One step imported the distribution's `labtools`. Then `pip install -e` added a `.pth` file, and the next step imported another version. The job committed both.

**Cause.** A module's name is pinned in each directory of the search path, but the `.pth` file added a directory in which nothing was pinned yet.

**Fix.** The version of a name in a site directory also covers that name in the directories which its `.pth` files add. No trace shows an import from a mount, so every name in an added directory there is reported.
Pinning the list of `.pth` files was rejected on paper: hosts with an unrelated editable installation could not be used.

**Cost.** Each imported name takes a `stat` of each `.pth` file and added directory. Not measured. Code in a `.pth` file, which may change the search path too, is pinned only where it exists.

**Tests.** `test_editable_installation_conflicts_only_if_it_shadows_a_module` and the test after it in `tests/unit/executor/test_python_listings.py`.
