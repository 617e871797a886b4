# Skips

## Problem

A sample that failed QC could only fail (exit status 65), which failed the night. `run_if` must stop it without a failure, and the decision must be as
speculative as any result: the gate's audit takes minutes, and a corrupt gate can decide either way.

## Options

Only the last was built. The others were rejected by reading the code that they would have changed.

| Option | Why not |
| --- | --- |
| Remove edges, as omissions do | An omission is logged before it takes effect, and is final. It cannot speculate, and the removed edge no longer carries tags or the check of input digests. |
| A task state `SKIPPED` | Every walk over states (rollback, frontier, adoption, exports, replay) would need a case, and so would the log and the peer messages. |
| The scheduler creates an audited attempt, as reuse does | It needs no slot. But such an attempt is in no worker's inventory, so a new owner could not adopt its consumers, and would discard a running cohort step. The ledger would have rows without two domains. |
| **An ordinary attempt whose output is the bytes `skipped`** | Chosen. |

Nothing in lineage, rollback, commits, adoption, peer messages or the log's format changed. The dispatch decides from the values of the inputs
(`InputRules.select_read_inputs`), and sends only the digest of each input that is not read. Both workers still hash the digests of all edges, so the check before a
commit covers the gate and the skipped optional inputs. `after` is the same mechanism: an edge that is never read.

## Details that mattered

- The empty output would not do as the distinguished value: its digest is that of a command without outputs. Seven bytes are shorter than any synthetic output or listing.
- The rules are positions among the declared inputs, in the graph and not in the spec. A synthetic spec cannot grow without changing every stored content digest,
  and an omission shifts the positions that a worker sees.
- A skip must not count as an execution of its step. Its duration would become the step's longest, so the first real execution would be duplicated as a straggler after 20 s;
  and it would show that the step works, which lengthens the retries of a typo.
- A worker that is sent only a digest holds no copy. `OutputTable.list_blob_inputs` therefore lists only what is read, or the scheduler would count replicas that do not exist.
- A gate's `outputs` must be able to contain the file. Otherwise a typo skips every sample, and the job succeeds.
- A sample is skipped if any of its tasks is. Each partition's summary names one skipped task for each group, so `status` reads no log.

## Cost

A skipped task waits for its declared `cpus` and `memory_mb` on two workers, and holds them for an instant. Placement asks for capacity by size class before it
looks at any input, so avoiding that would need a second ready queue.

## Checks

A quarter of the simulator's seeds end with a job that has gates, `after` and `optional_inputs`, often followed by an edited one that reuses it. A corrupt gate decides the
opposite. Every job of the recorded histories has a passing gate, a skip and an optional join.
2,600 seeds with 2,103 skips found no violation.
