# A name of `links` was left out of an output directory

A model-run check of commands found this. A job succeeded and released an index without the BAM file that `links` had put beside it.

**Cause.** The supervisor skips staged entries that the command has not changed, so that `*` does not collect external files. It could not tell a task's links from those inside an external directory.

**Fix.** It gets the names of `links`, and collects them like links that the script has made.

**Cost.** A pattern that matches such a name now collects its target, or fails if the link is broken.

**Test.** `test_links_are_collected_like_those_that_the_script_makes` in `tests/cluster/test_links.py`.
