# An editable namespace package mixed two versions

Superseded by [two donors for each tree](../donors.md). The code and the tests named here are at 2a12099.

A model-run check of the pins replaced a mounted editable package without `__init__.py` by an installed one between two steps. The job committed both versions.

**Cause.** No trace shows which modules of a mount a command uses, so every name that a `.pth` file adds from a mount is pinned. The fix for log files in a checkout had narrowed
those names to files and regular packages, but Python imports any directory.

**Fix.** Every directory's name counts there. The narrower rule stays for the version of a name, where it is right: a namespace package never shadows a module.

**Cost.** A mounted checkout with a directory such as `tests` pins that name in `site-packages` too, so hosts must agree in it. A model-run check of this fix
made a job fail that way, with an unrelated package that ships a top-level `tests`. The fix stays, because a mixed version is worse, and nothing tells an unused namespace package from a used one.
`test_unused_directory_of_a_mounted_checkout_does_not_conflict` is the expected failure.

**Test.** `test_mounted_namespace_package_conflicts_with_its_installed_successor`.
