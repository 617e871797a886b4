# Journal

One entry for each design decision: the problem, the options with their numbers, and what failed. An entry
describes the code of its time; [architecture.md](../docs/architecture.md) describes today's. A last section, "The rules in 0.5.0", has the details that the manual leaves out.

[bugs/](bugs) has one entry for each bug: how it showed, its cause, the fixes that failed, and the cost.
[loosened-checks.md](loosened-checks.md) reviews the tests that were changed, and [documented-limits.md](documented-limits.md) the
places where the manual promised less than the README.

## Method and measurements

- [Prior art: what the design takes and what it rejects](prior-art.md)
- [Detailed figures up to 0.5.0](detailed-figures.md)
- [The figures of 0.5.0 at its end](figures-of-0.5.0.md)
- [What the fixes of 0.6.0 cost](cost-of-fixes-0.6.0.md)
- [The baseline](baseline.md)
- [The figures of 8b1ddf2 on separate machines](final-figures.md)
- [The roofline, and the way to it](roofline.md)
- [Peers: a fair comparison with Ray and Dask](peers.md)
- [Looking for cliffs](cliffs.md)
- [The soak run](soak.md)

## Speculation and rollback

- [Tags: what travels with an output](tags.md)
- [Where the exact record lives](lineage-records.md)
- [Containing a rollback](rollback.md)
- [Speculation policy](speculation-policy.md)
- [Launch order for unequal steps](launch-order.md)
- [The table of step costs](step-costs.md)
- [Quarantine and stragglers](quarantine.md)
- [Telling a machine's fault from a task's](machine-faults.md)
- [Omitting failed inputs](omissions.md)
- [Skips](skips.md)
- [Open jobs](open-jobs.md)
- [Tools that write dates](unreproducible-steps.md)
- [Filters that remove dates from outputs](normalize.md)
- [Filters overwrite values, and descriptions of the original bytes](filtered-descriptions.md)
- [Checking one sample](check.md)

## Schedulers and placement

- [One owner for each piece of scheduler state](scheduler-state.md)
- [One meaning for "pinned", "retained", "released" and "published"](terms.md)
- [Partitioning a job and choosing its hubs](partitioning.md)
- [Edges between partitions](crossing-edges.md)
- [Work that survives faults](adoption.md)
- [A takeover that does not block the event loop](sliced-adoption.md)
- [Schedulers after a cold start of the stores](cold-start-of-schedulers.md)
- [Bounded work on a fleet of 600 workers](fleet-size.md)
- [Thousands of appends and jobs](many-appends.md)
- [Workers grant their capacity](slot-grants.md)
- [Sharing workers among schedulers](worker-sharing.md)
- [When an audit may stop a speculative execution](preemption.md)
- [Slow machines](slow-machines.md)
- [Workers that follow the demand](autoscaling.md)
- [Placement for files](locality.md)
- [Starting a job before its acknowledgement](early-start.md)
- [Transport: TLS for small frames](transport.md)

## Files on workers

- [A durable frontier: committing only what can be recovered](durable-frontier.md)
- [What clients show of a verified task](verified-tasks-in-clients.md)
- [Keeping progress when workers leave](checkpoints.md)
- [Drains and turnover on a durable frontier](drains.md)
- [How long to wait for absent holders](absent-holders.md)
- [Lost racks and steady preemption](lost-racks.md)
- [A saturated scheduler that counts as down](scheduler-liveness.md)
- [A worker cache that survives restarts](worker-cache.md)
- [Which outputs a worker flushes](power-loss.md)
- [Which intermediates reach the disk](intermediates.md)
- [Files on a worker](worker-files.md)
- [Outputs just above the inline limit](small-outputs.md)
- [Blob transfer](blob-transfer.md)
- [Spreading a large blob](broadcast.md)
- [Segment streams](segment-streams.md)
- [The worker's disk budget](disk-budget.md)
- [Disk as a scheduled resource](disk-pressure.md)

## Commands

- [One sandbox, with a root that it is given](one-sandbox.md)
- [A real directory for each command](real-directory.md)
- [Large inputs are shared, and copied on demand](shared-inputs.md)
- [Times as in a plain run](input-times.md)
- [One table of pins per job](tool-pins.md)
- [Two donors for each tree](donors.md)
- [Pinned trees on a worker](pinned-trees.md)
- [`network` instead of unconfined jobs](network-field.md)
- [Noticing a change of a copy](copy-integrity.md)
- [The first job on a host](first-hash.md)
- [Workers on Btrfs and XFS, and without root](other-filesystems.md)
- [Programs in an unmounted directory of PATH](search-path-stubs.md)
- [Short values of `environment` in diagnoses](short-secrets.md)
- [Unpacking images](images.md)
- [GPUs, counted resources and limits](resources.md)
- [The HTML report](html-report.md)
- [A fingerprint of the host's programs](host-programs.md)
- [Mount fingerprints](mount-fingerprints.md)
- [Confining and killing commands](command-confinement.md)
- [Waiting for a command's processes](command-processes.md)
- [Staging files like a plain directory](command-staging.md)
- [Intercepting a command's system calls](command-interception.md)
- [Supervision follows processes, not lookups](supervision.md)
- [The modification times of staged files](command-timestamps.md)
- [Where a short command's CPU time goes](sandbox-cpu.md)
- [What one command costs, and what a supervisor can keep](command-cost.md)
- [Keeping a command's mounts, and what is left of its cost](kept-namespace.md)
- [A slot only executes](slot-pipeline.md)
- [A one-slot worker's cost per execution](worker-overhead.md)
- [One worker on a large machine](large-worker.md)
- [Inputs for a debugging shell](debug-shell.md)

## The sink

- [Commit batching](commit-batching.md)
- [Rounds of writes](write-rounds.md)
- [The fence between deletions and commits](deletion-fence.md)
- [The commit path and garbage collection](commit-and-collection.md)
- [Publication and overload](publication.md)
- [A store's CPU time for a small publication](small-publications.md)
- [Packs, groups and their index](blob-packs.md)
- [Each store keeps its own copy of the records](record-copies.md)
- [Cold starts with generations](cold-start.md)
- [Starting etcd on disks that may be old or empty](etcd-start-up.md)
- [Changing the membership of a running cluster](membership.md)
- [Merging the versions of the membership](membership-merging.md)
- [Users, roles and revocation](users.md)
- [Forked histories, empty majorities and stalled disks](forked-histories.md)
- [Stores on full disks](full-disks.md)
- [Bulk writes and the quorum](bulk-writes.md)
- [Large blobs in a bucket](bucket.md)
- [The S3 client, and what S3 promises](s3-client.md)
- [Exports and backups in a bucket](s3-outputs.md)
- [Packs in backups](backup-packs.md)
- [An object counts only once it has been hashed where it is](hashed-objects.md)
- [Deleting a job's files and keeping its ledger](expiry.md)
- [Space for cuts, without eviction](cut-space.md)
- [Restoring into a cluster that holds jobs](restore.md)
- [Slow links](slow-links.md)
- [Certificate renewal](certificate-renewal.md)
- [Idle stores with many jobs](idle-stores.md)
- [Overhead per event: ticks, rechecks and flushed packs](overhead-per-event.md)

## Jobs and clients

- [Compiling 2M tasks in Python](job-compiler.md)
- [Assigning steps](steps.md)
- [External files: directory manifests and the upload](external-files.md)
- [Sources: inputs that only workers read](sources.md)
- [Keeping slots busy behind a saturated source](slow-sources.md)
- [Where the builder stages external files](builder-files.md)
- [Reading sample sheets](sample-sheets.md)
- [WDL as a series of jobs](wdl.md)
- [WDL as one open job](wdl-open-job.md)
- [Reusing the results of earlier jobs](reuse.md)
- [Reuse on trees and revocable rows](reuse-on-trees.md)
- [One version of everything, across appends, reuse and retries](one-version.md)
- [Provenance in the ledger, and the export of one sample](provenance.md)
- [Exporting results: ledger format, order, resumption and speed](result-export.md)
- [Client behaviour: waiting, progress, and what `run` keeps](client-behaviour.md)
- [Local launcher: no lost process and no wrong signal](local-launcher.md)
- [The dashboard](dashboard.md)
- [A job's history](job-history.md)
- [The time left](time-left.md)

## Testing

- [A deterministic simulator for the state machines](simulator.md)
- [Fault tests on real processes](fault-testing.md)
- [The differential test](differential-test.md)
- [The time and the reliability of the test suite](test-suite.md)
- [The independent promise check](promise-check.md)
- [Independent check of the sink](promise-check-sink.md)
- [Independent check of command tasks](promise-check-commands.md)
- [Independent check of pinned trees](promise-check-trees.md)
- [The promise check of grants, preemption, adoption and checkpoints](promise-check-scheduler.md)
- [The promise check of reuse, shared logs, flushes and power losses](promise-check-final.md)
- [What pinned trees and the durable frontier cost on whole nights](roots-and-frontier-figures.md)
- [Where the time of `panel` goes, and the order `groups`](panel-night.md)
- [The last tenth of `panel`](panel-tail.md)
- [Where the time of the full night goes](full-night.md)
- [The full night on 600 workers](full-night-0.6.0.md)
- [The central nodes at the full night's rate](central-limits.md)
- [The promise check of the durable frontier](promise-check-frontier.md)
- [The promise check of the bucket, sources and expiry](promise-check-objects.md)
- [The promise check of open jobs, skips, membership and limits](promise-check-open-jobs.md)
- [The checks around the fixes of 0.6.0](promise-check-fixes.md)
- [The promise check of upgrades, the built package and every reproduction](promise-check-upgrades.md)
- [The promise check of combinations, and of autoscaling](promise-check-combinations.md)

## Invariants

Entries cite the [promises](../docs/guarantees.md#promises) as P1 to P5, and these rules by number.

1. No clock, lease or revocation is needed for safety.
2. A superseded result, verdict or error is counted, and has no effect.
3. The input digests of both executions are checked before a commit, without the tags.
4. Content is checked against its digest after every transfer.
5. A failure on an unverified input uses no retry.
6. Apart from labelled diagnostics, stores and clients receive only verified bytes.
7. No throttle or budget stops a whole job that fits the cluster.
8. A lost message only delays, because each reconnection reconciles state.
9. An audit runs in another failure domain than its primary.
10. One worker's report alone never changes a result or fails a task.
11. A script starts once, and leaves what plain bash would leave in a rootless container.
12. Messages and queues are bounded in bytes and in count.
13. Only its owner writes a piece of state.
14. Absent work is given up only once the wait has cost as much as redoing it.
15. A store sets aside any flushed record that the continuing history lacks.
16. A command can read only the trees and inputs that its job has fixed.
17. A committed output that an uncommitted task reads is inline or durable.
18. No transfer costs the stores their quorum.
