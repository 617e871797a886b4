# Where the time of the full night goes

## The questions that need separate machines

`panel` has only run on one machine, where 6 workers share a page cache, a disk and a loopback interface, and hold a hundredth of the night.

| Question | Smallest cluster that answers it |
| --- | --- |
| Do the sandbox, the pinned trees and a bucket of several servers work across machines, and what does a command or a byte cost there? | 3 stores, a scheduler, a client, 2 bucket servers and 3 workers |
| Does `panel` hold 1.10 times its model with a bucket, once every transfer crosses a network and 60 workers pin trees and fetch references together? | 60 workers of 16 slots |
| Do the schedulers, the stores and the bucket carry 2 million commands on 9,600 slots? The commands alone need 35 core-hours, so no single machine can generate that load. | 600 workers of 16 slots |
| Do 16 schedulers and 3 stores carry the full night's rate of executions, commits and objects from 600 workers? On 32 cores, `night.central` starved them of CPU and showed nothing. | The central machines, and 50 more with 12 synthetic workers each |
| Do they now, with bounded publication? | The same, with twice the bucket servers |
| Do the scripts of the full run work with its exact build? | The first, smallest cluster |
