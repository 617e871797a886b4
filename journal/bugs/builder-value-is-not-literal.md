# A value did not reach its program literally

A model-run check of the clients found three causes.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A member of `class Sex(str, Enum)` arrived as `Sex.MALE`. | `str()` gives its name. | A subclass of `str` gives its characters, and a numeric member its number. A group's prefix had the same mistake. |
| `T1,2` split in a brace expansion, and `CD4+` matched `CD44` after `=~`. | `,`, `+` and `.` were never quoted. | They are quoted in those two contexts. |
| An apostrophe in a comment directly after `)` inverted all later quoting. | The scanner saw no comment there. | `)#` starts a comment after a subshell but not after a substitution, so the quoting counts as unknown. |

Rejected on paper: quoting those characters everywhere. Nearly every command has a path with a dot, so no earlier result would be reused.

**Cost.** Not measured.

**Tests.** The last three in `tests/unit/job/test_builder.py`, from `test_member_of_an_enum_stands_for_its_value`.
