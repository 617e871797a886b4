# An export staged every sample's files in one recipient's directory

A model-run check of the clients found this. SIGTERM left them there.

**Cause.** Destinations with an equal filesystem, group and default ACL shared one staging directory, inside the first of them.

**Failed fix.** Stage in each directory whose filesystem, group or default ACL differs from its parent's. A second model-run check broke that
twice. Recipients' directories that are protected only by their mode did not differ, so their files were staged where everyone could
read them. And a read-only share above writable directories did differ, so every export into it failed.

**Fix.** A file is staged in the nearest of its directories that already existed. Whatever protects or governs that directory applies,
and the export needs no access that the final rename does not. The comparison of directories is deleted.

**Cost.** One temporary directory for each existing directory that receives files; not measured.

**Test.** `test_file_is_staged_in_the_nearest_existing_directory_of_its_destination` in `tests/cluster/test_exports.py`.

The same check stopped an export, changed the output directory's group, and repeated it. The files got the old group from the leftover
`.forerun-staging`, which is now deleted first (`test_staging_directory_of_a_killed_export_passes_nothing_on`).

That fix recorded each staging directory with a symbolic link, so a third check could not repeat an export on exFAT. They are now listed in a file.
