# Unpacking images

A worker must unpack an image without root or a registry, and installs missing programs only from conda-forge. The tools
there were tried on four small archives from `tests/images.py`, with three layers and both kinds of whiteout.

| Tool | Docker | OCI | Either, gzip-compressed | Note |
| --- | --- | --- | --- | --- |
| umoci | | | | Not on conda-forge, and needs skopeo for Docker archives. |
| crane 0.21.6, `export - -` | Wrong: kept a file below an opaque whiteout | Refused | Refused | |
| Apptainer, `build --sandbox` | Right, plus its own files | Refused | Refused | 265 MB. The OCI archive has no directory entries. |
| libarchive's bsdtar (until 0d501ce) | Right | Right | Right (Docker tested) | Knows nothing of images. |

bsdtar extracted each layer into an empty directory, whose entries then moved into the root. That failed on a hard link to a
file of another layer and on device nodes, and it checked no digest: a flipped bit in a layer changed a script's threshold, and both
executions agreed. The compiler used `tarfile`, so it refused `.tar.zst`, and it noticed neither a missing `bash` nor another
architecture. umoci is still not on conda-forge.

## One reader for the compiler and the workers

`images/archive.py` streams a layer through `tarfile` and hashes what it reads. zstd comes from the standard library or its backport.
The compiler only lists the entries, and a worker applies them to the root. Each path is first resolved inside that root, so a
layer may write through a lower layer's link, as in Docker, but never outside. A worker does this in another process, because
`tarfile` would hold its GIL.

A member that is named after a digest must have it, and each uncompressed layer must have its `diff_id`. The second check is the
only one that the older Docker format allows.

One layer of 51,226 entries and 810 MB, written by skopeo, one run each at a load average of 50 to 75. `tar -x` took 6.4 s, and
`diff -r` found each root equal to its result.

| Archive | Check at submission | Unpacking |
| --- | --- | --- |
| Docker, uncompressed | 3.6 s | 37 s |
| OCI, gzip | 6.4 s | 15 s |
| OCI, zstd | 6.5 s | 23 s |

The unpacking times mostly show the load. A nightly job would repeat the check for each image, so its result is cached by the
archive's digest. An archive from `crane append` has an empty `os` and `architecture`, which the first version refused.

## Entry points

No default is right. Ignoring an entry point that activates conda runs another version of the tool without any error. Using one
that is the tool itself passes `bash` to it as an argument. So the job must choose. `HOME` follows `docker run`, and `/etc/passwd`
names the same directory, because Java reads it from there.

Reuse compares the digest of the image's configuration, which names the layers. It is equal across tags and compressions. skopeo
rewrites the configuration when it converts a Docker archive to OCI, so that conversion still reruns.

## Names and SIF files

WDL already pulled names with crane, into a cache by digest. That code moved to `images/registry.py`, and the compiler calls it, so every front end has it.
Workers that pull for themselves were rejected: 600 pulls meet rate limits, every worker would need credentials, and a deleted tag would break `retry`.
The summary's tag is replaced by `NAME@DIGEST`, because the cached archive has the name under which that digest was first pulled.

| Option for SIF | Verdict |
| --- | --- |
| Run it with Apptainer | A second sandbox, without supervision, and 265 MB on every worker |
| Mount it with squashfuse | A root over FUSE gives silent wrong results when its server dies. |
| `unsquashfs` on every worker | A download on machines that may have no network, and a second kind of image in the worker |
| Convert it to a Docker archive on the client (chosen) | Workers, reuse and the ledger are unchanged. |

The converted layer has sorted entries and no owners, so equal files give equal image ids and reuse survives a deleted cache. For 444 MB in 20,586 entries, the SIF file
has 147 MB and the archive 136 MB. `validate` took 15.3 s, and 1.1 s once it was cached, in one run each on a busy machine.

A SIF file's environment is shell code, not a list. Evaluating it on the client would run the image's code outside a sandbox, and parsing it would miss `. activate`.
So the command's shell sources it, through the wrapper that entry points use. The first plan let it run last, but a script from Docker always sets `PATH`, and
often `OMP_NUM_THREADS`. The variables that a Docker image cannot set are therefore restored afterwards.

The tests use crane's registry on loopback, and a file that Apptainer 1.4.5 builds from a definition. No public registry was reachable.
