# A step with a timestamp used 12 attempts in every sample

Errors already waited for their step: until one of its tasks is verified, only two are retried. Failed audits did not, so every sample used 12 attempts before the job failed.

**Rule.** A command that fails its audit on verified inputs becomes undecided, like one with an error, unless its step has a verified task or it is one of the first two in its partition.
It runs again as soon as any task of the step is verified. It fails only if the step is exhausted and two of its tasks have used all 12 attempts.

| Option | Problem |
| --- | --- |
| Share the errors' two probes | If those fail for another reason, one bad worker's single mismatch would fail a good task without a retry. The evidence must be of the same kind. |
| Suspend after the second mismatch, which no single domain can explain | Twice the executions in every sample, for a case that needs two hopeless samples and no good one in the same step. |
| Stop launching the step after two tasks have failed | The rest would fail without ever having run, although only those two samples might be at fault. |

A healthy step pays only if three of its audits fail before its first passes: the third then waits for that one. Synthetic tasks are exempt, because their failures are injected.
A step that passes by chance has a verified task, so it is retried as before and gets its warning.

**Tests.** `tests/simulation/test_step_survey.py`.
