# Unpacking images

A worker must unpack an image without root or a registry, and installs missing programs only from conda-forge. The tools
there were tried on four small archives from `tests/images.py`, with three layers and both kinds of whiteout.

| Tool | Docker | OCI | Either, gzip-compressed | Note |
| --- | --- | --- | --- | --- |
| umoci | | | | Not on conda-forge, and needs skopeo for Docker archives. |
| crane 0.21.6, `export - -` | Wrong: kept a file below an opaque whiteout | Refused | Refused | |
| Apptainer, `build --sandbox` | Right, plus its own files | Refused | Refused | 265 MB. The OCI archive has no directory entries. |
| libarchive's bsdtar (chosen) | Right | Right | Right (Docker tested) | Knows nothing of images. |

bsdtar does the parts in which a mistake is dangerous: every compression and tar dialect, and refusing entries that leave
the directory. The worker reads the manifest, extracts each layer into an empty directory and moves its entries into the
root, applying whiteouts. No layer is ever written through another's symbolic link. A hard link to a file of another layer
fails with bsdtar's message.

A read-only root admits no new mount point, so the sandbox binds the image's top-level entries, and rebuilds each ancestor
of a mount from its entries. Mount destinations are resolved inside the image first. Otherwise a link such as
`/var/run -> /run` would make the supervisor create a directory on the host.

No image from a real registry was tried, since none was reachable.
