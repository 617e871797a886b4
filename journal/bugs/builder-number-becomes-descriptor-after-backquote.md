# A number became a file descriptor

A model-run check of the clients found this. After a backquote, `echo $name {depth}>> qc.txt` became `30>> qc.txt`, and an empty
file was released.

**Cause.** The builder separates a value from `>` and from a preceding `$variable` only where it knows the quoting. After a
backquote or a here-document it inserted plain words without either.

**Fix.** Where it cannot insert a separator, it refuses the values that could join the adjacent token. `{depth}2>file` had the
same fault where the quoting is known, and now gets `""`.

**Rejected.** Inserting a space everywhere would change a here-document's text. Refusing wherever the quoting is unknown would
refuse `$(({n}>4))`, so the scan now also reports the innermost construct.

**Cost.** `<td>{count}</td>` in a here-document needs `{count:raw}`.

**Test.** `test_value_that_may_join_the_adjacent_token_is_refused` in `tests/unit/job/test_builder.py`.
