# A renewal showed the worker's key to running commands

[One sandbox](../one-sandbox.md) has replaced the masks. 2a12099 has their code.

Found by a model-run check of commands. The key file lay under `/usr/local/etc` and was masked with a bind mount. When the host renames another file over a mount
point, the kernel detaches that mount in every other namespace, so a running command could read the new key. Two variants turned up in writing the test: a
renamed parent directory takes the mask with it, and the path's links were resolved only once, so after a link was redirected every later command saw the key.

In system directories, each directory from the top down to a private path is now a tmpfs with a mount of each entry that it has when the command starts. Nothing that the
host creates there later is visible. Links are resolved for each command.

In a user's mount only the key file's own directory is rebuilt. `find -xdev` skips the entries of a rebuilt directory, so rebuilding the whole path could have
changed results on workers whose data directory lies in a mount. Replacing a whole directory of keys inside a user's mount therefore [still showed it](confinement-replaced-key-directory-in-mount.md) to running commands.
Masking the key's whole directory was rejected because it may hold what commands need, as `/usr/local/etc` does.

Workers without a private path in a system directory or mount pay only for resolving the links. The cost was not measured.

Test: `test_key_that_is_renewed_by_a_rename_stays_masked` in `tests/unit/executor/test_confinement.py`.
