# An omission paired each tumour with the next patient's normal

A model-run check of the [guard against shifted columns](builder-omission-shifts-named-columns.md) found four accepted forms: `inputs=tumors` beside `normals=normals`,
rows `[name, [tumor, normal]]`, rows `[tumor, normal]`, and a header in a tuple.

**Cause.** `inputs` was exempt from the comparison with other lists of tasks, words were counted against tasks instead of samples, and any nested sequence counted as wrapped.

**Fix.** The tasks that only `inputs` names are a list like the others. Words are counted against samples. Nested lists are a table if two have text beside several tasks, or tasks with the same
roles, which are the words in which their ids differ.

Rejected on paper: refusing every nested list of several tasks, which is also how each sample's shards are passed; and leaving a row out whole, which would drop good shards without a record.
A flat list that alternates tumours and normals cannot be told from any other, so the manual says that positions are not kept.

**Cost.** `vcfs=vcfs, inputs=indexes` now needs `vcfs=[[vcfs]]`.

**Tests.** `test_list_of_tasks_that_is_parallel_to_inputs_is_refused` and `test_table_with_several_tasks_in_a_row_is_refused` in `tests/unit/job/test_optional_words.py`.
