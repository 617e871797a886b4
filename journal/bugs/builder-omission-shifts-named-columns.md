# An omission shifted the columns of a matrix

A model-run check of the clients found this. A cohort step got `header=["gene", *samples]` beside a list of tasks. One sample
was omitted, and each later patient in the committed matrix had the next one's value.

**Cause.** The builder refused a list of exactly the tasks' length, or a value with every word in which their ids differ. The header
was one item longer, and the ids also differed in a lane (`count-L1`), which the header did not name.

**Fix.** A list is accepted only if it is too short to have an entry for each sample; otherwise the caller says that it is unrelated
by wrapping it. Text is refused if it names most samples, which are now the tasks' groups. Tasks in `inputs=` count as such a
list: the script can only glob them, which shifts in the same way. A flat list with a number or a file for each task is refused
like one with text.

**Rejected.**
- Refusing text that names any two samples. With samples numbered 1 to 600, `QUAL>30 && DP>10` names two.
- Searching the script's own text. With samples 1 and 2, `2>&1` names both, and there is no value to wrap. The manual says to derive
  the header from the pairs.
- Refusing every list that mixes files and tasks. `[*vcfs, control]` is ordinary and cannot shift.

**Cost.** An unrelated long list, such as 24 chromosomes beside 4 samples, must now be wrapped.

**Test.** `test_header_is_refused_whatever_else_the_task_ids_differ_in` and `test_flat_list_with_an_item_for_each_task_is_refused` in
`tests/unit/job/test_optional_words.py`.

**Three more forms** came from a second model-run check: `["--names=a,b,c"]`, which passed for a wrapped value; a joined string beside tasks that
are grouped by family; and names in `environment`. Only a nested list now counts as wrapped, groups and ids are both compared, and the
task's variables are read (`test_joined_names_are_refused_unless_wrapped_twice`).
