# A group's export named a sample that differed only in punctuation or case

A model-run check of the clients found this. With the groups `24-1.10` and `24.1-10`, the first one's crate held a shared command that named the second.

**Cause.** Names are compared as words, without case and punctuation, so that `NA_12878` counts for `NA 12878`. Both groups were then one entry of the table,
and an entry that the exported group has was always taken as its own.

**Fix.** The table keeps each entry's spellings. If another group has one that the exported group lacks, only the exported group's exact spelling is its own, and
any other text with those words names the other group. Rejected on paper: treating the entry as foreign throughout, which removes every command of both samples,
because each names its own inputs.

**Cost.** Two such samples lose the commands that spell their name in a third way. The table holds a set for each name; the time was not measured.

**Test.** `test_name_that_differs_from_the_own_only_in_punctuation_or_case_is_recognized`.
