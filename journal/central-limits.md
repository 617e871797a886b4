# The central nodes at the full night's rate

## The questions that need separate machines

Each was written before its cluster was started. On 32 cores, 600 workers starve the schedulers and stores of CPU, which shows nothing ([full-night.md](full-night.md#the-steps-to-it)).

| Question | Smallest cluster that answers it |
| --- | --- |
| Do the scripts work with this build, commands and a bucket included? | 3 stores, a client, and 5 small machines |
| A store's unit costs explain 0.6 of its saturated core. What is the rest, and where do schedulers block after all stores lose power? That block never repeated on one machine. | The central night: 3 stores, 16 schedulers on 8 machines, 10 bucket servers, and 600 workers on 50 machines |
| With the changes, does a store stay below half a core, and how soon do commits return after each fault? | The same |
| Does the whole `panel` run in 1.05 times its model, and where does the rest go? | 600 workers of 3 cores, or as many as can be had |
| What gives way with six times the failed audits, a store that returns empty, and a lost rack? | The central night's machines |
