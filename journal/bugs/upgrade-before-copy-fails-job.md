# An upgrade before the donors' copies fails the job (open)

Found by a model-run check of upgrades. It replaced 300 of a mount's 30,000 files right after the first commit, and the job failed, because no host had the pinned version any more.
No result was wrong, and `retry --accept-changed-mounts` continues the job.

Commands start on the live tree, and the donors copy it in the background. These options were considered, and none was built:

| Option | Why not |
| --- | --- |
| Pin only what two donors have copied | It closes the window for every kind of change. But the first job of each host and version would wait 11 to 21 s for the system, and a job with a mount for each sample for all of those copies. |
| Let only commits wait | The job still fails, unless the stores also learn to choose new donors for a job without commits. |
| Hold a descriptor of every file until it is copied | It only shortens the window, misses writes in place, and on NFS makes the upgrade's `rm -r` fail. |
| Hard links into the cache | They need root and one filesystem, and their ctimes would discard the running commands. |

The first is the one to build, if that wait is acceptable.
