# Omitting failed inputs

The probes (903259a) and qualified domains (9f95422) described below are superseded: [only exit status 65 omits](bugs/omission-signal-inside-pipeline.md).

## Problem

In a trial with 32 samples, two truncated FASTQs blocked every cohort step. With 40,000 samples some are always bad.
`max_failed_inputs` must let a step run without them, but a cohort that silently lacks a good sample is a wrong result.

## How an omission is represented

| Option | Outcome |
| --- | --- |
| Give the failed task a placeholder output | Rejected on reading. Its other consumers must be blocked, so every user of an edge would need a test. |
| Keep the edge, and skip it in dispatch, adoption, release and reference counting | Rejected on reading: four hot loops gain a branch that almost no job needs. |
| Remove the edge from the CSR arrays | Chosen. It copies the partition's edges once per batch of losses, and no other module knows of omissions. |

The first plan removed the edge when the log confirmed the omission. That is too late. A blocked task of another
partition can have an output again for a moment: its new owner adopts its old attempt before the snapshot that blocks it
arrives. The consumer could launch with that output between the decision and the confirmation. The edge now goes at the
decision, and only the counter of missing inputs waits for the log.

Workers digest the inputs that they read. The scheduler checks that digest as before, and logs one with 32 zero bytes in
each omitted position, so a result without sample 2 can never be taken for one without sample 3.

## Which failures qualify

A failure is marked omissible when it is logged, and the mark travels with `Blocked`. Two domains are not enough by
themselves: a batch system's signals, a dead NFS server and a missing bubblewrap each hit many domains at once. Only exit
statuses, memory limits and persistent audit mismatches qualify, and the first two only if no execution of
the task ever succeeded.

The kind of an error cannot carry this: it decides retries, and a timeout or a missing bubblewrap is retried like an exit
status. At first both therefore omitted a sample. A worker now marks such an error as inconclusive, and an omission needs
conclusive errors from two domains. A timeout is inconclusive because one slow file server delays every domain. Mismatches
qualify only if no output repeats: with two corrupting hosts of three, the third keeps computing the right one.

A task can be blocked by two failures of which one is omissible. Whichever arrives first decides, and a failover can
change the order. Blocking the consumer on the other kind would break the rule that no failover unblocks a task. The
consumer is *failed* instead, which is logged and also tells the user why it did not run.

## A machine's fault behind a plain exit status

Two hosts that lack a Python module exit with 1, like a tool that reads a truncated file. The first guess was that the
retries never reached a healthy host. They do: three attempts cover six domains, and with 12 of 14 hosts broken the
simulator already finished the job. The omissions had two other causes:

- A broken host fails in a millisecond. Two such errors end the attempt, which cancels the execution on the healthy host,
  so its success is never seen.
- The healthy hosts were restarting.

| Option | Outcome |
| --- | --- |
| Count an error only where a sibling has succeeded | Rejected: a task without siblings could never be omitted. |
| Try every domain | Rejected by arithmetic: a typo in 40,000 tasks would run 24 million times on 600 hosts. |
| After the last retry, keep the attempt open and direct it to machines that differ | Chosen (`partition/failures/attribution.py`). Siblings and fingerprints only select further machines, so a wrong grouping costs executions and no result. |

A probe uses no retry and cancels no partner. It ends because each round adds a domain, at most 16, or counts as
repeated, at most 24 times. On equal hosts that have run the step, a bad sample costs about two further executions. The
fingerprints come from verified results, which needed no message.

The first version skipped hosts with an equal fingerprint, and stopped probing a step once one of its tasks had failed
everywhere, to make a typo cheap. The simulator passed. A real cluster with 6 of 8 hosts broken omitted two good samples
together with a truly bad one. Both shortcuts are gone, and a typo now costs 16 executions a task instead of 6.

In 188 simulated jobs on 3 to 40 hosts, with from two to all but one of them broken and no fingerprints, every bad sample was
omitted. Good ones were omitted in 6 jobs, all with more than 16 hosts of which over 90% were broken.

A fault that every reachable host shares, in a task without siblings, remains indistinguishable from bad data.

## Qualified domains

Probes asked whether any *reachable* machine differs, so they omitted a good sample whenever the machines that differ were away: the hosts
with a newer tool during a reboot, or one of two large workers for 4 s. The rule now needs positive evidence: failures in two domains that have
verified another task of the step. Absence can then only prevent an omission. Three limits, the fingerprints and the guessed siblings are gone.

Each log entry names the domains that are new for a step, so the evidence survives failovers. A partition with undecided tasks asks the others
four times a second. Counting the step's open tasks is not enough to end the wait, because they may descend from the undecided one, as in
`pass1 -> pass2`, and in other partitions. Propagating a tentative "blocked" would need a way to take it back. The wait instead also ends
when two rounds find the whole job idle. A wrong answer fails a task without omitting it.

The rule is weaker than the probes for a step of one task: its three attempts reach six domains, where probes reached at least eight. With 12 of 14
hosts broken, such a task was omitted in the simulator. In a job with `max_failed_inputs`, it now tries every available domain first, in at most 12 attempts.
With 18 of 20 hosts broken, 5 of 8 simulated jobs omitted a good sample before, and none does now. Merging `alice/call` and `bob/call` into one step was
rejected: the same rule would let `ref/index` qualify domains for `database/index`. Reused results qualify nothing, because their hosts may have changed since.

## The cost of a typo

Executions of a step of 500 tasks that all fail, on 40 simulated workers. The correct step takes 1,000.

| Version | On verified inputs | On unverified inputs |
| --- | --- | --- |
| Probes | 9,779 | 10,430 |
| Errors are held, and two tasks are retried | 1,163 | 1,244 |
| Placement also treats a held error like a result | 1,008 | 1,008 |

An error used to be repeated elsewhere at once, and one on unverified inputs was discarded even if those inputs then passed. It now waits for its
partner and for the inputs' audits. The surplus in the second row came from recalled primaries, whose new dispatch requested the failed audit again.

| Retries while no task of the step is verified | Outcome |
| --- | --- |
| Fail the remaining tasks without running them | Rejected: the first hundred samples may be the bad ones. |
| None | Rejected: two broken hosts would fail a small step. |
| The first task to fail | With one truly bad sample first, and 12 of 14 hosts broken, the good samples failed too. |
| The first and the last | Chosen. It costs 8 executions for each partition. |

All tasks of such a step now fail at one moment, so log entries needed a bound on the bytes of their failures.

Waiting for the partner made each disputed attempt as long as a success, and twelve of them exceeded a test's 120 s. A result now stays
while the other role is repeated. It is still audited.

## Lists in the builder

`paste {names:file} <(cat {counts})` shifted every count after an omitted one. Shrinking both lists needs a guess that they are parallel, and a
wrong guess drops a region silently. The builder refuses instead. Refusing every second list would break joins over regions, so it refuses one of
equal length, or one that names every sample. Names written into the script's own text, or into an external file, are not seen.

## Retry

The partition of an omitted input must know, before it launches anything in the next run, that a consumer in another
partition has committed without it.

| Option | Outcome |
| --- | --- |
| The consumer's partition says so when it subscribes | Rejected: every launch would wait for every subscriber. |
| List the omitted tasks in the partition's summary | Rejected: it passes through etcd with each commit, and grows with the failures. |
| List the indices of the log entries that have omissions in the summary | Chosen. A new owner in a later run reads just those entries. |

Only the omitted inputs stay failed. Their failed ancestors run again, because a sample's own report may need them.

## Checks

The simulator derives each attempt's inputs from the omissions in the sink, and checks those against the whole graph.
Eight seeded bugs in `experiments/mutations` cover this design.

## The rules in 0.5.0

### Lists in the builder

With `max_failed_inputs`, a list leaves out the paths of an omitted input when the command runs. A tuple
or nested list with exactly one task, such as `("-V", vcf)`, is left out whole. A task outside a list always gives its path.

To pass each sample's name too, pair it with its task: `pairs=list(zip(names, counts))`. `paste - - < {pairs:file}` then
prints a name and a path on each line. Two separate lists would shift against each other after an omission, so the builder
refuses these beside a list of tasks, in a value or in `inputs`:

- a list without tasks that has at least as many words as the tasks have samples, such as a header;
- a list of other tasks of the same length;
- a value, or a variable in the task's `environment`, that names most of the tasks or of their groups.

If the value is unrelated, write `names=[[names]]`, which gives the same words. The builder does not read the script's own text
or external files: derive a header from the pairs or from `$FORERUN_INPUT_LIST`, not from a file of names.

A list of such tasks is also refused with `:raw`, wherever a value that needs quotes is refused, if it mixes text or numbers with tasks, as in
`["-V", a, "-V", b]`, if it has a word or a file for each sample, if one of its tuples has several tasks, and if its nested lists are rows such as
`[tumor, normal]` or `[name, lanes]`. Combine a row's tasks in one task: an omission moves all later items of a list, so no position is kept.
