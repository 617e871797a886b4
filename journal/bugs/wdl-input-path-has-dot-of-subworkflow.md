# `${bam%%.*}` gave every sample the name of a subworkflow

A model-run comparison with miniwdl found this. A call saw another's file at `inputs/alice/prepare.align/_work/alice.bam`, so a command that cuts the path at its first dot got `prepare`.
Both executions agreed. Likewise `sub(bam, ".bam", ".bai")` edited the directory of a call `sort_bam`, and `${reads/_R1/_R2}` that of a sample `a_R1`.

**Cause.** The path held the task's id, which is made of the user's names. Two earlier fixes had removed [single characters](wdl-at-sign-in-path-empties-perl-input.md) from it.

**Rule.** The directories above an input hold no text of the user. The path is `inputs/ALIAS/_work/NAME`, where `ALIAS` is a link to the task's directory, from the job file's `links`. It is a hash of the id,
so a file still has one path in every call, and reuse survives an inserted sample.

| Option | Problem |
| --- | --- |
| Replace the dots in ids | It changes the ids that users see, and fixes neither `sort_bam` nor `a_R1`. |
| Number each call's inputs, as miniwdl does | Paths in strings and manifests would need translating between calls. That machinery for the client's files has had several bugs. |
| A hexadecimal or decimal hash | It can contain `fa`, `bed` or `22`. The letters are `JQWZ` in both cases. |

A hash of another patient's id would confirm a guess of that name, so a sample's export masks it as it masks the id. The first version did not. Error messages show the id again.

**Limit.** `realpath` resolves the link. Staging under the alias itself needs a change of the job format.

**Cost.** One link for each input. The commands of calls with inputs differ from those of earlier releases, so they run again. Expanding 10,033 calls took 11.8 to 13.3 s of CPU
instead of 10.6 to 11.6 s on a busy machine, with 1% more Python calls.

**Tests.** `test_path_of_an_input_holds_no_name_of_a_sample_or_a_call` and `test_export_of_a_sample_has_no_alias_of_another_samples_call` in `tests/wdl/test_paths.py`.
