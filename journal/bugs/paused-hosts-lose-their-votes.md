# A job pinned broken hosts while the healthy ones were paused

Found by a model-run check of broken hosts. Two of four hosts lacked a file in `/usr`, and the other two were paused for 24 s around the submission. The job pinned the first two and failed, and so did every plain `retry`.

An election waits 30 s for a worker that is slow to answer, unless the others already have a majority. A worker that missed its pings for a second was no voter at all.

A worker that has fallen silent without a drain now keeps its vote for the same 30 s.

Choosing new donors at a plain `retry` was rejected: the job would mix two versions, which needs `--accept-changed-mounts`. After a longer absence, that option remains the remedy.

Cost: a job that starts within 30 s of losing half of the failure domains waits for the rest of that time.

Tests: `test_minority_is_not_pinned_while_the_other_hosts_are_paused` and `test_lost_hosts_delay_the_pin_only_while_they_could_outvote_the_others` in `tests/simulation/test_tool_pins.py`.
