# A cleanup by age emptied the copies of trees unnoticed

**Found by** a model's reading of `worker/trees`, and reproduced on real sandboxes.

**How it showed.** After `find ~/.cache -type f -mtime +30 -delete`, `cat share/* || true` returned half of its data, in every later execution too. The same cron
job on every host would give both executions the same output.

**Cause.** A copy has the donor's times, so its files are old from the start. Its markers were empty directories, which such a cleanup keeps.

**Fix.** The markers are two links to a file whose times are 0, before and after the part in listing order. Whatever deletes by age or recursively takes one first.
One failed check discards every damaged plan, because each tree had otherwise cost an execution.

**Test.** `test_cleanup_of_old_files_in_the_cache_replaces_the_result`.
