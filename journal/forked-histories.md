# Forked histories, empty majorities and stalled disks

## The problem

The [cold start](cold-start.md) was proved for a minority of bad disks, and trusted that assumption completely: it took the greatest
(generation, revision) and overwrote every other copy. Four ordinary mishaps were reproduced on 903259a.

| Mishap | Result |
| --- | --- |
| Two disks are not mounted after a power cut, and the third is behind | The stores start from the third. Once mounted, both intact disks are overwritten. |
| All stores are rolled back to a snapshot and run two jobs. One then gets a later snapshot. | Its generation is greater, so both jobs vanish everywhere. |
| An upgrade is interrupted, the old release runs a job, and the upgrade is repeated | Any record file outranks etcd's directories, so that job vanishes. |
| Every flush stalls, the stores stop their members, and one dies | The other two wait for ever, although they never restarted. |

Each became a test on real processes that failed first. The first test of the upgrade passed on the old code: it relied on a comment that one
store of the fixture lacks the last job, which is true only of its database and not of its log. It now cuts the log.

## Ancestry

A store must be able to tell whether replacing its copy loses a write.

| Option | Result |
| --- | --- |
| Compare generation numbers and the last 256 digests | What we had. Two branches can reach the same number, and the digests cover seconds. |
| Compare the records: does the new copy have every job, with logs at least as long? | Not built. Ordering would have to know every table, and a cold start would have to transfer all copies before it votes. |
| List every generation with its last revision | The first design. A proposer that crashes in a loop fills any bound. Each start also applies empty commands, so every interrupted start would be a fork. |
| List the generations in which a command *changed* the records, each with a random id and its last such revision | Chosen. One lookup decides containment. Failed starts add nothing and fork nothing. |

The list is part of the head, which is hashed for every command, so it is bounded at 64. With a full list a command's head costs 14.5 us
instead of 7.3 us (`timeit`, shared machine), beside about 4 ms of a store's CPU for the command. A copy beyond the bound is set aside needlessly, which is the safe error.

Record files of 903259a have no ancestry. Trusting their generation numbers would have kept the bug for exactly the snapshots that exist today.
They are instead compared within one generation, which its first revision identifies, and by the hash of their records. A store that missed a whole
cold start before the upgrade is set aside once. Readings of db27b0b's etcd share one id and are ordered as Raft orders logs, so a record file
from an interrupted upgrade is just an earlier reading. With the real db27b0b run between two upgrades, its job was kept when one or two
stores had flushed a record file. When the new release had already served, all three stores set the job aside.

## Setting a copy aside

We first meant to decide this in `decide_start`. That misses a disk that is mounted under a running store: the writer finds a strange file, calls
it damage and rewrites it. The check is therefore in `RecordFile.write_snapshot`, the only place that replaces the file.

| Question | Answer, and why |
| --- | --- |
| Move, copy or link the blobs? | Link. A move makes the store download every common job again, and a copy needs the space twice. Links also protect blobs from a `delete` in the other history, without the collector knowing of it. |
| Merge the branches? | No. Both may have run the same job, or one may have deleted it. `salvage` writes an ordinary backup, so `restore` and its checks are the only way in. |
| Set damaged files aside too? | No: each flipped bit would pin every blob and need an operator. The readable part is compared like any copy, and the last damaged file keeps one link. |
| Skip copies whose extra writes were never acknowledged? | A store cannot know that. The 99 rounds below set two copies aside. |

### Votes

A branch continues if a majority is on it. Ignoring generations without changes had a cost here. After one crash, a stall and a power cut, A has the
new generation with a change, B has only its start, and C has an unacknowledged write of the old one. B's records are a common ancestor's, yet no
disk is bad. So B votes for the branch that has its generation. The first version of that rule was wrong, as a unit test showed: the other branch can descend
from the same generation without listing it. B now abstains if the other branch has a later generation.

## Starting without every store

A process that has caught up, and finds its last flush on its disk, is *current*. A majority of those is a quorum as in Paxos.

| Option | Result |
| --- | --- |
| Never stop a member while its disk stalls | Not enough: etcd can also exit by itself. It follows anyway from the last row of the next table. |
| Resume the old etcd members | Not built. It brings back trust in etcd's files, and a second start-up path. |
| Allow exactly one absent store | Simpler to join, but five stores would tolerate only one crash. |
| Any current majority | Chosen. |

"Every store has stopped" had carried more of the proof than we expected. Without it:

| Window | Rule |
| --- | --- |
| A proposer runs its generation alone, and is cut off. The others start the next. One restarts with an old disk, joins the first, and the two acknowledge writes. | A restarted store joins a minority only after it has seen everyone's promises, or a current majority's. |
| A store supports a proposal, then sees a majority serve the old generation and joins it, while the proposer counts its support. | It withdraws first and looks again. The proposer starts only on two equal collections of reports. |
| Two current stores disagree on a command's result, and only the absent one knows which was acknowledged. | They wait for it. |
| A store answers, but hangs in a flush as the proposer, so everyone waits for it. | After 10 s it withholds its report and is absent. The same rule lets `recover` exclude it. |

The first rule costs some availability: if three of five stores are down, two of them in the middle of a join, one that returns now needs `recover`,
as it always did after any other three crashes. The last step of `test_two_of_five_stores_are_no_majority_whatever_etcd_counts` changed for that.

`python -m tests.cluster.test_store_stalls N 1 50` stops every member under load, and within a second pauses or kills a minority. All 50 rounds with three stores
resumed without an operator and lost nothing. So did 49 with five, after which that run reached its 15 minute limit. On a shared machine with a load average near 50, three more appends took 0.9 to 9 s in four rounds of five,
and 10 to 26 s in the others. The slow rounds that we read had a paused store, which makes each collection of reports wait 1 s.

## The exhaustive check

The model gained pauses, a start in which nobody has restarted (`--stall`), and a stricter liveness condition: a current majority must
serve before any absent store returns. `--forks` starts from every assignment of empty, ancestral and diverging disks, with and without the operator's choice,
and takes the expected outcome from the write logs and not from the ancestry.

| Stores | Faults | Writes | Options | States | CPU time |
| --- | --- | --- | --- | --- | --- |
| 3 | 1 | 2 | | 12,228 | 5 s |
| 3 | 1 | 2 | `--stall` | 31,096 | 9 s |
| 3 | 1 | 0 | `--forks` | 35,384 | 11 s |
| 3 | 2 | 1 | | 269,767 | 127 s |
| 3 | 2 | 1 | `--stall` | 819,453 | 253 s |
| 5 | 1 | 1 | `--stall` | 1,515,034 | 848 s |

None has a violation. The suite also runs `--forks` for five stores without a fault, and finds seven more seeded bugs. Without the first rule above, a search from a paused
proposer with two further faults loses an acknowledged write. With the rule, that search was stopped after 14 minutes, incomplete and without a violation.

One assertion had to change. A paused proposer may now start a generation that is already outdated, so "no generation starts without an acknowledged write"
holds for the newest only. For the others the model asserts that no majority flushes them.

The model still reads all reports at one instant, so the second window above rests on reasoning and a unit test. Restoring a store's memory together with
its disk, as a snapshot of a running VM does, makes an old process look current; that is outside the fault model.
