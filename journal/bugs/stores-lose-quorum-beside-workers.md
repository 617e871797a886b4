# Stores that share a disk with workers briefly report no quorum

**Found by** model-run benchmarks. In three of three runs of `run.py lab --samples 160 --seed 3 --workers 24 --slots 1`, the stores lost their
quorum for 20 to 40 s and recovered. The job took 172 s, and 84 s at 9f95422.

**Measured** in two runs on another machine, with 32 cores and one ext4 disk. Unrelated tests ran beside them, and the load average reached 84 and 118.

| | First run | Second run |
| --- | --- | --- |
| Makespan, without violations or recomputation | 142.8 s | 152.4 s |
| Checkpoints | 3.6 GB | 3.6 GB |
| Reports of a store that it has lost the majority | 7, of 0.3 to 3.4 s | 7, of 0.3 to 1.0 s |
| Longest `fdatasync` of 4 KiB by another process, sampled each second | 0.14 s | 0.22 s |

In the first run, all three stores were without a quorum once, for about 2 s. All but one report of that run, and all reports of the second, came while
the machine's disk was busy with writeback: about 2 GB/s, with over 11 GB of dirty pages. The nodes' own processes wrote about 0.1 GB/s
then in the second run; commands were not counted.

In the second run, thread states were sampled about 40 times a second. Around each report, etcd's threads waited in `rq_qos_wait`, `__sync_dirty_buffer` and
`folio_wait_bit_common`. In no second did a store's event loop wait in one such function in over a fifth of the samples.

**Conclusion.** On this machine the cause is contention for the disk: etcd's flushes exceed the 0.4 s timeout of the quorum probe. No store became `faulty`, and no etcd
member was restarted. The code calls no `syncfs`. The outages of 20 to 40 s did not reproduce, so their cause remains unmeasured.

**Not changed.** A longer timeout would delay every real failover. Give the stores their own disks.
