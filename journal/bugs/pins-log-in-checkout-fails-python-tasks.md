# A log file in an editable checkout failed Python tasks

Superseded by [two donors for each tree](../donors.md). The code and the tests named here are at 2a12099.

**Found by** a model-run check of [the fix for editable installations](pins-editable-install-mixes-versions.md), which caused it.

**How it showed.** `warnings.log` appeared in a checkout that the job neither mounted nor imported. Every later task that imported `warnings` failed.

**Cause.** A module's version covered each entry with its base name in the directories that `.pth` files add.

**Fix.** There it covers only what can replace a module: a source, bytecode or extension file, or a directory with an `__init__` module.

**Cost.** A real module of a used name in an unmounted checkout still counts as a difference, because a worker's answer does not depend on a task's mounts (`test_module_in_an_unmounted_checkout_does_not_conflict`, expected to fail).

**Test.** `test_entry_of_an_editable_checkout_conflicts_only_if_it_is_a_module` in `tests/unit/executor/test_python_listings.py`.
