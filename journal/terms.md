# One meaning for "pinned", "retained", "released" and "published"

## The problem

Each of these words named several unrelated things. A "released" output could be one that a client may read, one that had just been verified, or one that a worker may delete:
the first is durable, and the last is about to vanish. `Publisher` copied the outputs of unpublished tasks, and `Append.published` listed them.

## The decision

We listed every identifier and comment in `src/` with one of the four stems, and kept the meaning that users see or that is stored. The [tutorial](../docs/tutorial.md#terms) defines those.
Older journal entries use the old names.

| Word | Kept | Other meaning | Now |
| --- | --- | --- | --- |
| Pinned | Fixed at one version for a job: a tree, a large file, a source, an image | A retained blob that 2a12099 could not evict | Protected |
| | | A worker's reference to an output | A hold, as already before |
| Retained | Unpublished, but stored until its consumers commit: the blobs of a cut | A job that is not deleted | `StoredJob` |
| | | A job with files on a worker | `CachedJobs` |
| | | A result that a worker can report again | `_BufferedResult` |
| | | The length of a bounded list | `MAX_..._COUNT` |
| Released | Committed, so that a client can read it; a group, once all its tasks are | A hold ends (`Release`, `release_holds`, `release_job`) | `DropHolds`, `drop_holds`, `drop_job` |
| | | A cached blob without a hold | Unreferenced |
| | | An attempt's tag is empty (`release_attempts`) | `verify_attempts` |
| | | A held verdict can be decided | `take_decidable` |
| | | A partition loses its owner | `_clear_owners` |
| Published | The sink keeps the task's files | Copying any output to the sink, cuts too (`Publisher`, `publish_blobs`, `PublishBlobs`, `ObjectPublisher`) | `OutputCopier`, `copy_to_sink`, `PullOutputs`, `ObjectUploader` |
| | | Not yet durable (`unpublished_bytes`) | `volatile_bytes` |
| | | Sending a report or a membership record | `get_own_report`, `_save_membership` |

For "retained", the other candidate was "a job that is not deleted", which is what `retention.md` is about. But the directories `*-retained` and the field `retained` are stored,
and the job's meaning was in one class and one line of the manual.

## What stays

- Stored names: the format `published-list`, which also lists retained blobs; its field `pinned`; and `pins.log`, which logs a worker's holds. New names would need a migration and gain users nothing.
- The verb "release" for locks, slots, reservations and descriptors, and the noun for a version of the software. Both are the standard terms, and neither is said of a task, an output or a group.
