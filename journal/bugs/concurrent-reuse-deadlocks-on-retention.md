# Retention misjudged the stores' space

Superseded by the [durable frontier](../durable-frontier.md). 2a12099 has the code that this entry describes.

**Found by** a model-run test of large and concurrent jobs, in three forms.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Four concurrent `--reuse` jobs filled the stores, and none ended | Each admitted half of the same free space. | A scheduler reserves the space on a majority before each copy. A store counts the retained blobs and reservations of all jobs. A refused result runs afresh. |
| With one large disk of three, one job filled the two others | The limit came from the stores that had happened to answer. | Every store is asked, and the space of a majority counts. |
| An unreproducible output that was verified beside full stores was never retained, and was lost | Its admission was tried once. | It stays pending until there is space. |

**Rejected unbuilt.** Dividing the limit by the running jobs: four that start in turn would take 1/2 + 1/4 + 1/6 + 1/8. Giving up only when a store is full would leave no space for results.

**Cost.** One more round trip for each batch of retained blobs. A reservation that only a minority granted lasts until its timeout. Not measured.

**Tests.** `test_all_jobs_share_the_space_for_retained_blobs`, `test_intermediate_that_the_stores_refuse_to_retain_runs_afresh`, `test_retention_is_sized_by_a_majority_of_stores` and
`test_unreproducible_output_is_retained_once_the_stores_have_space`.
