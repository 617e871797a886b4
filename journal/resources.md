# GPUs, counted resources and limits

Tasks had only `cpus` and `memory_mb`. A lab also needs devices that two commands must not share, and licences that belong to no machine.

## Units on a worker

Slots and memory are granted as credit over a horizon, so that work queues behind a slot. The first idea was a third such dimension. But a sandbox is prepared while its
execution is queued, and must already know its devices. So an execution takes its units when the worker accepts it, a grant carries plain free counts, and nothing queues behind a unit.
The code that starts executions is unchanged. The price is a GPU that idles while its next inputs are fetched, and one round trip between executions.

In the simulator, 20 tasks for 4 GPUs beside 100 others end within 14 task durations, where slots and GPUs each need 10 to 11. That holds for 20 ms and for 5 s.
A demand that reserves keeps later ones from the units that it lacks, so a task for all 4 GPUs starts within 5 s beside a backlog of 300 small ones.

The workers of a local cluster all detect the same GPUs. Dividing them would leave a machine with one GPU without a second failure domain. Each execution therefore
takes an `flock` on its device nodes, which needs no shared directory and ends with the process.

The driver's libraries are those whose real name ends in the driver's version. A list of names would need an update for each new library.

## A limit over a job

| Option | Problem |
| --- | --- |
| Divide it among the partitions | A limit of 2 cannot serve 16 partitions, and an idle partition wastes its part. |
| Compile such a job to one partition | Appends add partitions. |
| Leases between partitions, from the owner of the first | A new protocol with acknowledgements and its own failover. |
| Workers ask an arbiter just before the start | Exact, but waiting executions fill the workers' queues, so it needs a second throttle in each partition. |
| One scheduler owns every partition of the job (chosen) | The job gets one scheduler's throughput, which is far above a night's 550 executions a second. |

The chosen rule is two lines in the choice of a claimant. After a failover, limited executions wait until every partition has its inventories, which also fence the earlier owner.
A cancelled execution is forgotten at once by the execution table, so its units stay counted until its worker has answered a later ping.

Executions on an unresponsive worker do not count. Counting them would keep the bound under a partition too, but a dead worker would then stop a job with a limit of 1 for ever.

Whether a name needs a worker is decided by whether any known worker declares it. A static rule, under which every limited name is the job's own, would run FPGA tasks on workers without one.

A command that hangs on a corrupt input can hold the unit that the input's audit needs. Preemption looked only at workers on which the audit could run, so it now also considers the holders of a limit.

## Wrong turn

The limits were first a dictionary in the job's record. The simulator passed, and every real scheduler crashed at the first status request, because only the server hashes a claim.

## On a real device

One run on an NVIDIA H200 with driver 580.178.04 used two local workers that shared the GPU. Detection, the devices, the driver's libraries, `nvidia-smi` in the sandbox and the
ledger's driver version worked. A command without `gpu` saw no device, and three with it ran one after another. But CUDA returned `cudaErrorOperatingSystem` in the sandbox, and worked outside it.

The guesses before that run had been missing files in `/sys` and large reservations of address space. Other sandboxes [report this error](https://github.com/nolabs-ai/nono/pull/673) when the
driver cannot write `/proc/self/task/TID/comm`, and ours had all of `/proc` read-only. For a command with GPUs, the directories of its own processes are now writable, and every other entry is covered read-only.
In a second run, a CUDA kernel then gave the right sum in five tasks and their audits, with and without `/sys` mounted, and the command without `gpu` still found no device.
Several GPUs on one host, and an image with a real GPU, were not tried. The tests cover those with other devices and a stand-in library.
