# One oversized sample made other samples commit empty outputs

Found by a model-run check of suspected faults. The two executions of one sample filled two disks. Other samples needed 100 bytes, wrote them with a tool that
ignores `ENOSPC`, and committed empty files. The cause and the detection are [those of a truncated output](disk-full-commits-truncated-output.md).

Stopping every command on a full disk raised two further problems, both seen on paper first.

**Blame.** A full disk used one of 8 attempts of every task that noticed it, so the oversized sample's 8 attempts would have failed its neighbours too. The worker now
measures each stopped command's files. It blames one that had three quarters of the free space, or a sixty-fourth if no other command of the worker ran, since workers may share a disk.
Files without a name count by the space that the end of the processes frees. An earlier lead, good tasks that failed on exhausted inodes, had a similar cause:
a disk with free bytes counted as having room without the task.

**Progress.** Commands that fit one at a time but not together would all be stopped, repeated and stopped again, without using an attempt. Halving the worker's
concurrency was rejected, because one minute of a disk that another program fills would have left a worker running long tasks singly. Instead, each later command of the job
claims twice the share that the stopped one had used, and claims total at most 1. The share doubles with each further full disk and falls by an eighth with each success.

In the case that showed the bug, on disks of 64 and 96 MB, the job ended after 61 executions and about 90 s, with the oversized sample failed and the other three committed.

Tests: `test_execution_beside_one_that_fills_the_disk_yields_no_result_and_gets_no_blame`, `test_commands_that_fit_only_a_few_at_a_time_all_succeed` and
`test_inodes_that_another_program_has_taken_are_a_fault_of_the_worker` in `tests/unit/executor/test_full_disk.py`.
