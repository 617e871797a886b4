# A step with a timestamp used 12 attempts in every sample

Errors already waited for their step: until one of its tasks is verified, only two are retried. Failed audits did not, so every sample used 12 attempts before the job failed.

**Rule.** A command that fails its audit on verified inputs becomes undecided, like one with an error, unless its step has a verified task or it is one of the first two in its partition.
It runs again as soon as any task of the step is verified. It fails only if the step is exhausted, two of its tasks have used all 12 attempts, and its own outputs
still differ without those of any one failure domain.

| Option | Problem |
| --- | --- |
| Share the errors' two probes | If those fail for another reason, one bad worker's single mismatch would fail a good task without a retry. The evidence must be of the same kind. |
| Suspend after the second mismatch, which no single domain can explain | Twice the executions in every sample, for a case that needs two hopeless samples and no good one in the same step. |
| Stop launching the step after two tasks have failed | The rest would fail without ever having run, although only those two samples might be at fault. |

A healthy step pays only if three of its audits fail before its first passes: the third then waits for that one. Synthetic tasks are exempt, because their failures are injected.
A step that passes by chance has a verified task, so it is retried as before and gets its warning.

## One mismatch failed a healthy task

The first version lacked the last condition. Simulator seed 7321051, one of 3,000, then failed a task after one corrupt execution, against invariant 10.
Two executions cannot tell a timestamp from a fault, so the question was how to get a third cheaply.

| Option | Executions for 100 samples with a timestamp, on 4 workers | Problem |
| --- | --- | --- |
| Fail after the first attempt | 244, computed | The bug |
| Report such a task as blocked | The same | Only a new name: the healthy sample is still not released. |
| A whole second attempt | 440, computed | Over the bound of two attempts per sample |
| An auxiliary execution | As below | It needs its own paths for errors, lost inputs and adoption. |
| A second attempt whose audit waits for the primary's result (chosen) | 344, measured | With two domains the audit is always needed, so 4 per sample. |

If that result differs from both earlier ones, the task fails. Otherwise, and after any error, the audit runs as usual. No result is accepted without one.

The seed was expected to pass after that, and did not. Its task writes a stamp that is equal within a pair and new for each attempt. The two healthy hosts had
therefore reported different outputs, which is evidence from two domains that the task is not reproducible. The checker knew that evidence only from one host.
It now accepts it from two, and only in a step of which two tasks have never agreed. Such a task would have passed a whole second attempt by chance.

**Tests.** `tests/simulation/test_step_survey.py`.
