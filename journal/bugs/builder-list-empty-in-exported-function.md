# A list of tasks was empty in an exported function

A model-run check of the clients found this. With `max_failed_inputs`, a function that ran under `xargs bash -c` saw no inputs, and an empty cohort result
was released. A script's own `IFS` also changed how a quoted list was joined.

**Cause.** The placeholder became a reference to a bash array, which no child shell inherits. Without `max_failed_inputs` the words are in the script's text.

**Fix.** The words that stay are quoted with `printf %q` before the script starts, and `eval` runs the script with them in its text. Both cases now have one meaning.
Rejected on paper: exporting the list, which is limited to 128 KiB and lost under `env -i`; and refusing scripts that contain `export -f`, which misses `declare -f` and `set -a`.

**Cost.** Such a step has another command, so its earlier results are not reused. The time was not measured.

**Test.** `test_list_expands_as_without_the_omitted_tasks` in `tests/unit/job/test_optional_words.py`.
