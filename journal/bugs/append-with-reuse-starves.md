# A large `--append --reuse` never returned while another client appended

It printed its preview again and again. A model-run check of the system's limits found it.

**Cause.** The reuse was planned between reading the job's tail and the compare-and-swap, so every other append voided the plan. Nothing gave the loser a better chance the next time.

**Fix.** A plan names tasks only by their vertices, so it is made once and kept when the append is linked to a longer tail. Only a `retry` or a replacement of the job, which may change its pins, repeats it.
Linking and uploading can still take longer than the gap between other appends. So an append that was refused once reserves its turn in the memory of every store. Others wait for the reservations that are older than theirs.
The compare-and-swap still provides the safety.

| Option | Why not |
| --- | --- |
| A random backoff | The large append would still lose to every small one. |
| Let the stores link an append | Its graphs hold the indices of tasks and partitions, so the stores would have to compile. |
| A reservation in the records | It needs two more commands, and a clock that all stores share. |
| A reservation that lasts as long as its connection | A client that is stopped with Ctrl-Z would block all others. It now lapses after 10 s unless it is renewed. |

An append of 200,000 tasks with reuse took 5 s beside four appends a second, and 3 s alone, in one run each on a busy machine. Without reuse, two such appends beside four busy clients
ended on the old code too, so the reservation showed no gain of its own there. The first test below needs it.

**Cost.** Small appends wait while a large one is linked and sent. In that last run the slowest took 2.0 s, against 2.9 s before, and the median 0.10 s against 0.06 s.

**Tests.** `tests/cluster/test_append_turns.py` and `tests/unit/store/test_append_reservations.py`.
