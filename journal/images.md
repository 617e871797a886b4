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

No image from a real registry was tried, since none was reachable.
