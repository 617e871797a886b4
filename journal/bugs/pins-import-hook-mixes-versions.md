# An editable installation with an import hook mixed two versions of a module

Superseded by [two donors for each tree](../donors.md). The code and the tests named here are at 2a12099.

**Found by** a model-run check of [the fix for editable installations](pins-editable-install-mixes-versions.md).

**How it showed.** One step imported a mounted project after `pip install -e`. Then `pip install` replaced it, and the job committed the next step with version 2.

**Cause.** For a flat layout, setuptools installs an import hook instead of a path. No trace shows an import from a mount, so the first step pinned nothing under the module's name.

**Fix.** The names in the `MAPPING` of a loaded hook are pinned in each search directory, if they lead into a mount or to a used file.

**Cost.** Not measured. The hooks of other build tools are not read; they are pinned only as files (`test_module_of_another_build_tools_import_hook_conflicts_with_its_successor`, expected to fail, with a stand-in for such a hook).

**Test.** `test_module_of_an_import_hook_conflicts_with_its_installed_successor` in `tests/unit/executor/test_python_listings.py`.
