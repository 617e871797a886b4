# A diagnosis quoted a variable of an earlier submission

A model-run check of secrets found this. A kept task had written its password into an output, which an appended task printed before it failed.

**Cause.** Workers redact the values in their submission's file of variables, which had only that submission's tasks.

**Fix.** A submission's file also has the variables of each submission whose kept tasks it reads, and so of all its ancestors. One file for the whole job would grow with every append, and be stored again each time.

**Cost.** An append reads those files. A cohort step's has one value for each sample that has its own.

**Tests.** `test_value_of_an_earlier_submission_is_redacted` in `tests/cluster/test_diagnosis_secrets.py`.
