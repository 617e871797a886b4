# An upgrade beside the old version went unnoticed while a command ran

Superseded by [two donors for each tree](../donors.md). The code and the tests named here are at 2a12099.

A model-run check of commands switched a link to a tool's directory, installed a library in an earlier directory of `ld.so.conf`, and installed a Python module
earlier on the search path, each while both executions of a task ran. Each job succeeded with results of two versions.

A worker reads versions after the command, and trusted them unless a traced path had changed. But the old files were untouched. The identity of a directory was
only its type, and neither the loader's cache nor Python's search directories were compared at all, so that an unrelated installation would void nothing.

Now every version is compared with what the command saw.

- A directory's identity includes its inode. This also covers a working directory that is renamed, after which the tracer records paths under the new name. The
  sandbox has copies of some directories, so another inode counts only if a link or a directory on the way has a new ctime.
- A worker remembers its last 32 loader caches, and compares the location of each used library. After an unknown cache, the execution is repeated.
- The entries of each used module name are compared with the traced listing.

Taking any new ctime of a link for a change was rejected on paper: configuration management that recreates it every 30 minutes would void every long task. The
cost was not measured.

Tests: `test_upgrade_beside_the_used_version_is_noticed` and `test_new_cache_of_the_loader_replaces_the_result_only_if_it_moves_a_used_library` in
`tests/unit/executor/test_tracing.py`.
