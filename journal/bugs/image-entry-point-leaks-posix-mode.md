# An entry point that exported SHELLOPTS put the script in POSIX mode

**Found by** a model-run reading of the entry point's wrapper, and then shown in a test.

**How it showed.** After `export SHELLOPTS` in the entry point, the script's bash ran in POSIX mode.

**Cause.** The wrappers run with `--posix`, so that they read no `BASH_ENV`. Bash keeps an exported `SHELLOPTS` up to date with its options.

**Fix.** Each wrapper leaves that mode first, unless `POSIXLY_CORRECT` is exported, which `set +o posix` would remove.

**Cost.** Two more forks for a task with an entry point. Not measured.

**Test.** `test_only_the_entry_point_can_put_the_script_in_posix_mode` in `tests/unit/executor/test_images.py`.
