# Stores on full disks

## The problem

Every store holds everything, so equal disks fill together. On 903259a, `delete` then freed nothing in 9 of 11 trials, and after a
restart no request worked. The earlier tests had filled only some of the disks, and removed the filler themselves.

A store needed free space in six places besides the blobs. Reading the code found the first four, and trials the rest.

| Place | Failure |
| --- | --- |
| The promised generation | "cannot promise generation 2", so no cold start |
| The record file | Every start wrote a new one of 12 MiB. |
| etcd | It preallocates 128 MB at each start. A running member exits when its database cannot grow. |
| The blob index | If a pack was written and its rows were not, every check failed on those rows. A store without a complete index neither reads nor deletes. |
| `cluster.json` | `cluster down` and `cluster up` both rewrite it. |
| `node.lock` | A full XFS refuses even an empty file. tmpfs and ext4 do not, so the tests missed it. |

## The rule

Only adding a blob needs free space.

| Option | Verdict |
| --- | --- |
| Only a reserve that blobs may not use | Kept, but it does nothing against another program. |
| A ballast file that is deleted in an emergency | Not built. A runaway writer takes the freed bytes first. On ext4, if root filled the disk, they return to root's 5% and the store never sees them. |
| Always overwrite two preallocated files in turn | Rejected. A damaged file would be rewritten onto the same bad sectors. |
| A new file normally, and a preallocated spare after ENOSPC (chosen) | The old inode becomes the next spare through a hard link, so no block is ever freed. Both have twice their size allocated past their end, because the next snapshot can be that much larger. It costs 36 MiB more for a small store. |
| etcd always in memory | Rejected. It costs 128 MB of memory for each store, and a container's default `/dev/shm` has 64 MB. |
| etcd in memory only when the disk has no room (chosen) | Its directory was already disposable. A shell that waits on a pipe deletes it, also after SIGKILL. |
| The index moves to memory when a write fails (chosen) | It is a cache, and an old index file is what a power loss leaves too. This replaced the two special cases in deletion and indexing. |

A full store could not catch up, and so refused every request. It now has the state `full`, in which it serves everything that needs
only the records. It still acknowledges no blob before it has an incarnation, so the argument for commits is unchanged.

## Submissions

Files are uploaded while later ones are hashed, so the total is unknown at first, and what the stores already hold is unknown until the
hashes are. Each early upload therefore checks the bytes that are pending, and is skipped if they do not fit. The submission then checks exactly the
missing bytes. Before a store refuses, it runs the collector once, so `delete` followed at once by `submit` works. A refusal expires every upload
that no client holds (slow-links.md), the refused one included.

## Wrong guesses

- I expected the disks to stay full. etcd exited on ENOSPC, restarted in memory and freed 128 MB, which blobs then took. Two tests saw a ready
  store where they expected a full one. The vacated bytes now count as reserve.
- A new measurement of the free space forgot the writes that were admitted but not yet done, and a burst used over 3 MB of a 13.6 MB reserve.
- `cluster up` on a full XFS started the stores, saw a worker fail, and stopped the stores again. It now needs only the stores if they are full.

## Trials

Three stores, each on its own 420 MB loop device. A root process retried `fallocate` every 5 ms throughout, so it took every freed block.
One run each: SIGKILL and restart of all stores, SIGTERM and restart, `results` with `verify`, `cancel`, `backup`, `delete`.

| File system | Free bytes | Result | A waiting job was finished and exported, after the filler was removed, in |
| --- | --- | --- | --- |
| ext4 | 0 | All passed | 2.0 s |
| XFS | 16,384 | All passed, once the lock file was kept | 1.2 s |

`tests/cluster/test_full_disks.py` uses tmpfs, which needs no root. Copy-on-write file systems and quotas were not tried.

## The rules in 0.5.0

### Deletion and full disks

Only a permanent *tombstone*, never a missing record, lets a store delete a job's directories. Its cuts go once it has succeeded,
or once every partition has freed them.

A copied blob is durable only once an entry lists it. After a store has refused a write or a reservation, it deletes the blobs of results and cuts that no
log lists and that no request has named for 15 s. An entry that lists one later pulls it again. Apart from those, a store evicts only checkpoints.

A scheduler reserves a cut's space on a majority first (`store/cut_space.py`). An entry that may free blobs can use half of the disk's reserve.

Releases up to 2a12099 could evict a retained blob whose entry did not pin it. Such a blob is optional: its absence from a store or a backup is no damage, and
a store copies it if it fits. Their eviction markers are blobs that no log lists.

| Data | Without free space |
| --- | --- |
| The records, and a local cluster's `cluster.json` | Are replaced through a preallocated `.spare` file |
| etcd's directory | Moves to `/dev/shm`, which needs 160 MiB free, until the store next starts. The 128 MB that it vacated stay reserved. |
| The index of the blobs | Stays in memory until it can be written |
