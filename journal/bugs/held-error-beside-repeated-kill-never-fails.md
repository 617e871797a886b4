# A task that failed differently in its two domains ran for ever

A model-run check of the scheduler ran a tool that one host refused memory (status 1) and the other killed (status 137).

**Cause.** The first error was held until the attempt's other execution ended. Errors of other kinds were applied at once, and
nothing examined the held one afterwards. It also kept its domain out of the retries, so no error was ever confirmed.

**Fix.** Every error of an attempt, like every result, is followed by an examination of its held errors.

**Cost.** Not measured.

**Test.** `test_task_fails_although_its_held_error_differs_from_that_of_the_only_other_domain`.
