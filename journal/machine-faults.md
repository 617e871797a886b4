# Telling a machine's fault from a task's

## The problem

One of four workers that misread a file failed 94 of 100 tasks. The first error superseded the attempt and cancelled its
partner, and a broken machine fails quickly, so it was always first and the healthy partner never reported. Counting errors
by worker health did not help: health needs evidence, and forgot it when probation expired.

## The rule

The task's own evidence decides, not the workers' reputation.

- An error does not end the attempt. That role runs again in another domain while the partner continues. The attempt
  fails when two domains have errors, and three such attempts fail the task. If any execution succeeded, it takes twelve.
- Failed audits fail a task only if its outputs still differ after removing any one domain. A healthy worker repeats its
  digest and a corrupting one does not, so no length of outage turns a bad partner into a failed task.
- A worker is blamed only if no other domain was wrong about that task. Nondeterministic tasks therefore implicate nobody.
- If moving the task cannot help, it is retried at growing intervals of up to 16 s, and `status` names the worker and the cause.

The price: with exactly two domains, one of them broken, the job waits instead of failing.

## What failed

| Attempt | Result |
| --- | --- |
| Avoid every site of a failed audit, and relax the oldest first | With two corrupting hosts of four, retries can alternate between two mixed pairs for ever. Sites whose output another domain has reproduced are no longer avoided. |
| Avoid only the domains where this task failed | 6 of 60 hosts that fail at once failed 273 of 300 correct 30 s tasks in the simulator. They were the only idle workers, so they got every retry. A retry now waits for a domain whose latest outcome was a result. That held with 15 of 60. |
| Once every domain has failed, wait for the one that failed least recently | After one failed audit on three workers, the retry waited 600 s for its first auditor, which had taken a long task, while its first worker was idle. The domains with the fewest failures are now equal. Two domains still change roles, because an attempt needs both anyway. |
| Fail at once on an error that "cannot be cured" | Two damaged hosts sufficed. It has the same limit as any error now. |
| Drop a replica when one reader cannot reach it | After an outage, readers report timeouts against holders that are back. It takes two readers, and reports within 15 s of the holder's return are ignored. |
| Back a worker off for every fault of its own | One task that faults everywhere took the workers out of use in turn. A task that has failed in another domain causes no backoff. |
| End the oldest quarantine when too few workers are live | Every restart, where workers connect one by one, ended it. Quarantined workers are the last tier of placement instead. |
| Cap a memory retry at the largest known worker | It waited for workers that had left. The doubled figure is now a preference, and placement grants what two present domains have. |

Health at first pooled the verdicts of all jobs; see [quarantine.md](quarantine.md#jobs-and-steps-with-different-failure-rates).

## The rules in 0.5.0

### Retries

Nothing that only one failure domain reports can fail a task: an execution is repeated elsewhere until two have had an error,
and differing outputs count only if no single domain explains them. The limits on
errors are four times higher if some execution of the task has succeeded. A retry goes
to a domain in which the task has not failed. Without one, it waits for a worker on which it has not, once it has used half
of its attempts of one kind, rounded down, or has failed twice in one domain in an attempt. If its step has a verified task, a task that has used its attempts still runs on such workers, in at most 12 attempts in all. It awaits an absent one
for as long as an attempt takes.

Until some task of a step is verified, only the first and the last of its tasks to fail are retried, so a typo runs twice per
sample, as a correct step does. The others wait, and fail once no task of the step can run. A task that
declares bad data does not wait for its step. Likewise, only the first two commands of such a step that fail an
audit on verified inputs are retried. The others wait, and fail only if two have used all their attempts and none has agreed.

### Rebooted machines

Without `--failure-domain`, two results verify each other only if the scheduler has seen both machines running at the same time, so a rebooted machine cannot audit itself.
