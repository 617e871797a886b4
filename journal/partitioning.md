# Partitioning a job and choosing its hubs

## Problem

Each partition belongs to one scheduler. An edge between partitions costs messages, and its consumer is verified only
after the producer has committed. Minimizing the cut is not enough: a job runs roughly level by level, so a partition
that holds only late levels leaves its scheduler idle. `group` may be missing or misleading, and lines may be in any order.
The budget is about half a second for 2M tasks.

## Options

`python experiments/partitioning/compare.py`, 16 partitions, `nightly` with 4,000 samples. Each cell is remote inputs per
100 tasks / level imbalance (1 is even; 16 means one scheduler works at a time). The figures are deterministic.

| Graph | Ranges of lines | Hash of group or id | Hierarchy and strata |
| --- | --- | --- | --- |
| nightly | 1.30 / 1.07 | 4.06 / 1.00 | 1.22 / 1.00 |
| nightly, no groups | 1.30 / 1.07 | 116.55 / 1.02 | 1.22 / 1.00 |
| nightly, no groups, shuffled | 110.84 / 1.07 | 116.55 / 1.02 | 1.42 / 1.00 |
| nightly, random groups | 1.30 / 1.07 | 110.94 / 1.08 | 1.22 / 1.00 |
| two stages | 2.20 / 2.00 | 97.05 / 1.16 | 2.35 / 1.00 |
| chain, shuffled | 93.82 / 16.00 | 99.90 / 16.00 | 0.01 / 16.00 |
| mesh | 72.34 / 13.87 | 918.16 / 1.03 | 916.41 / 1.00 |

Ranges of lines are hard to beat on a generator's own order, and fail on anything else. Hashing needs good groups. The
third column is the product (`job/compile/partitioning.py` describes it). It rests on one observation: an edge between two tasks
of low degree is private to a sample, and an edge at a reference or a join is not. Adding edges in order of degree
therefore recovers samples, batches and panels with no hint. On the full main job it gives 20,831 remote inputs whether
groups are right, absent or random, and whether or not lines are shuffled.

On `mesh` the choice is deliberate: 13 times the remote inputs, for 16 busy schedulers instead of about one. Which of the
two gives the lower makespan was not measured.

METIS was not tried. It would be a native dependency, and balancing each level needs one constraint per level.

## What went wrong

- **Joins were spread evenly.** The few joins and references were cut like any other stratum, which put most panel joins
  in a partition with none of their inputs. Letting them follow their neighbour in the order took the main job from
  38,338 remote inputs to 20,831, and the first row above from 3.30 to 1.22.
- **The threshold for an acceptable cut was 1%.** The main job's cut was 1.9%, so all four initial orders were tried: 2.6 s
  instead of 0.8 s, for the same cut. It is now 5%.
- **Groups were trusted if the cut was low.** With the step name as group, the one small group `joint` linked all batches.
  Requiring one internal edge fixed that, but among 40,000 random groups some have one by chance. They merged unrelated
  samples while the cut stayed under the threshold: 53,854 remote inputs and imbalance 1.08. A group now needs one internal
  edge per two tasks. Good groups only save time, because clustering starts from 40,000 vertices instead of 2M.

## Hubs

Exact descendant counts are quadratic, and they are also the wrong measure: every task before a panel's QC join reaches
5,000 reports, but a tag has room for six hubs. Instead each task divides itself and its own share equally among its inputs,
in the pass that computes heights.

By calculation, the plain share gives a batch's joint step 850 against a true reach of 1,800, under the threshold of 1,000.
Counting direct consumers undivided corrects that. The first version did so for wide joins too, so 40,000 QC tasks
qualified, the cap of 1,000 applied, and only the 9 references remained. With the share of a join of five or more inputs
divided, the main job has the 417 expected hubs: 9 references, 400 batch steps and 8 panel joins.

When more tasks qualify than the cap allows, only those with twice the reach of the first excluded one stay. A long chain and
`mesh` get none.

## References follow their readers

An edge from the genome to a panel's reference has a fan of 8, and one from that reference to a sample has hundreds. All eight references therefore
clustered with the genome and went to one partition, which cost little in edges and much in transfers ([locality.md](locality.md#after-grants)). A task with
at least 64 consumers per input now moves to a partition that reads it. That takes 23 ms for 2M tasks, and moves seven.
