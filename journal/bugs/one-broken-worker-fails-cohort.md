# One broken worker kept a bad sample from being omitted

**Found by** a model-run test of the core.

**How it showed.** A sample exited with 65 on two healthy workers, after 1 s and 2 s, and at once with 1 on a third. It used 12 attempts, and the cohort step failed.

**Cause.** Errors from any two domains end an attempt. The broken worker and the faster healthy one always came first, so the second 65 was cancelled, or arrived and was not counted.

**Fix.** All held errors count before any of them ends the attempt. A first 65 that follows another exit status is held until the other execution has ended.
A model-run test of that fix showed the same failure if the broken worker kills the command, because only exit statuses were held. Every error that can end an attempt is now treated alike, and two data errors outweigh a third of another kind.

**Limit.** The first test also had two broken domains of four. In 2 of 6 layouts both got the same attempt, which by the documented rule prevents the omission. That was left: the cohort step fails, and omits nothing wrongly.

**Cost.** Such an attempt lasts until its slower execution ends. Not measured.

**Test.** `test_bad_sample_is_omitted_although_a_broken_worker_fails_it_sooner` in `tests/simulation/test_omissions.py`.
