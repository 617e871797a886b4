# One WDL group held two patients

A model-run check of WDL found this. Two scatters over `i in range(...)`, of cases and of controls, both had the group `i-0`,
whose export held both patients' files.

**Cause.** A label did not depend on its scatter. Equal file stems or names in two scatters collided likewise.

**Fix.** One table owns all labels of a run. A second scatter shares one only for an equal item in the same workflow, or for an
item made of that group's outputs; otherwise it gets `+2`. Separate labels for every scatter would have been simpler, but would
split a sample that passes through two scatters.

**Cost.** Not measured.

**Test.** `test_indexed_scatters_share_no_group` in `tests/wdl/test_groups.py`.
