# A rebooted machine audited its own result

A model-run check of the fleet rebooted a machine that had a worker on the host and one in a container, while an audit of its
result was outstanding. The container connected first and ran the audit. The ledger showed two domains. Reading the code gave a
second way: a boot id's domain expired after an hour, so a new container on the same kernel could audit a pending result.

## Cause

A result kept only the name of its domain. A new boot id with a new hostname got a new name, and the verdict compared names.

## Fix

Each result keeps its hostname and a reference to its kernel, which therefore lasts as long as the result. Two results verify
each other only if their workers, domains, hostnames and kernels differ, and the scheduler has seen both kernels running at once.
Otherwise the attempt is superseded and both executions run again.

The first version counted a kernel with a responsive worker as running, unless one of its hostnames had appeared on the other
kernel. A connection outlasts a power cut by seconds, so a machine that returned under a new worker name and hostname in that
time still audited itself. That was thought unfixable, because nothing that it reports links the two boots. But no link is
needed: the verdict now waits until the earlier kernel has answered a ping that was sent after the later one connected
(`partition/failures/reboots.py`). If it times out instead, the attempt is superseded. Other messages prove nothing, because a paused
scheduler reads them long after they were sent.

## Rejected designs

All on paper:

- Joining every hostname and boot id ever seen together. It misses a container that finishes its audit before the host's worker
  connects, and it is what [merged two machines for good](placement-failure-domains-merge-permanently.md).
- Requiring a message from the first kernel after the second had connected. An idle worker is pinged only every 5 s, so a
  restarted scheduler would have discarded finished pairs whose workers reconnect in the wrong order. The final design
  is this one, except that it waits instead of discarding, and pings at the next liveness check.
- Trusting the kernel's uptime. A restored snapshot of a virtual machine reports a long one.

The first tests passed without the fix. Their auditor had been given another task's audit, which a positive control exposed.

## Cost

If a primary's machine leaves before its auditor's machine first connects, the audit is wasted and the attempt runs again. Workers
with `--failure-domain` are not affected. Each connection regroups all present workers. A new machine costs one ping of every worker,
and its first verdicts can wait 0.25 s for those. None of these costs was measured.

## Tests

`tests/unit/scheduler/test_domains.py`.
