# Omitting failed inputs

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
Seven seeded bugs in `experiments/mutations` cover this design.
