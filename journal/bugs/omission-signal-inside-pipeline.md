# A signal inside a pipeline omitted a good sample

A model-run check of commands killed the aligner of `aligner | samtools sort` from outside whenever it exceeded 200 MB. With
pipefail the script's status was that of samtools, 1, and the cohort result committed without a valid sample.

## Cause

Every nonzero status counted as the sample's own unless the worker recognized a machine's fault, by a list of statuses and
messages. Ten cases got past that rule. [Qualified domains](../omissions.md#qualified-domains) could not help: a host that has
run the step for small samples still has a limit that only the large one reaches. Control runs fail for the same reason, and
were rejected on paper.

## Fix

The default is reversed. Only exit status 65 (`EX_DATAERR`) is a data error, and the known signs of a machine's fault veto even
that. An omission needs three attempts with a data error in two domains, no attempt in which two domains report only other errors,
and no success on the same inputs. Any other failure fails the cohort step with a message that names the remedies. Qualified
domains are deleted. One flag for each step, whether a task of it has committed, still bounds the cost of a typo.

`commit-batch` 4 stores the mark and the pending omissions under new keys. Those of earlier versions are ignored, so only an
omission whose consumer has committed survives the upgrade.

The same guess also omitted a task whose outputs never agreed, which two faulty hosts can cause. That no longer omits.

## Failed attempts

The first version deleted the wait for absent workers along with qualified domains. A sample whose only healthy hosts were
rebooting then failed, which `test_healthy_hosts_are_awaited_for_as_long_as_the_task_takes` showed. It also forgot a slow
worker's error once two quicker ones had ended the attempt, so a bad sample took 12 attempts instead of 3.

## Cost

Availability: a bad sample whose script does not exit with 65 blocks its cohort until someone edits the script or the sample
sheet. A declared failure runs on untried workers first, in up to 12 attempts. A simulated typo takes as many executions as
before. Speed was not measured. A script that maps every error to 65 can still lose a good sample.

## Tests

`test_only_exit_status_65_is_a_data_error` and `test_failure_without_status_65_is_not_omitted_although_its_step_works_on_every_host`.

Seed 224 of the simulator raised a false alarm after this change. A worker's stale inventory entry made the checker judge a
failure that a new owner had only replayed from the log, by that owner's retry counts.
