# An open job ran two versions of an image file

A model-run check of open jobs found this. A task's archive was upgraded in place between two appends, and the samples printed 1.0 and 2.0.

**Cause.** Only `docker://` names and the header's image were fixed for the whole job.

**Fix.** An image file's path is in the same table as the sources, with the image's id or a SIF file's digest. Saving the same image again is therefore no change. See [One version of everything](../one-version.md).

**Cost.** One entry for each image.

**Tests.** `test_image_file_may_be_saved_again_but_not_replaced` in `tests/unit/job/test_external_versions.py`.
