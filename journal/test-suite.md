# The time and the reliability of the test suite

CI took 16 to 27 minutes against a target of 12, and about one run in three failed, each time in another test. **The target is missed, and the suite still uses 10 processes on 32 cores.**

## Where the time goes

One run of `.ci/run` at ed7bfa8e, with a cold cache, on a 32-core VM whose load average was 30 to 120 from other work: 1,766 s, of which 1,548 s were 5,953 tests. The rest is the installation, the linters and the README's example.

| Tests | Sum of durations, s |
| --- | --- |
| `cluster` | 4,415 |
| `faults` | 3,236 |
| `simulation` | 2,993, of which `test_seeds.py` has 1,244 |
| `unit` | 2,942 |
| `wdl` | 877 |
| `differential` | 181 |

The first guess was a long tail. It was wrong: the ten processes ended within 76 s of each other, and the 11 tests of over 100 s are a tenth of the sum. The time is in thousands of short tests.

## Options

The figures are the tests' wall time in a **model** of xdist's work stealing, with that run's durations and 20% of noise, as the median of 15 draws. It ignores contention and the shared cluster that each process starts.

| Processes | Order of collection, s | The 20 tests of over 60 s first, s |
| --- | --- | --- |
| **10** | **1,520** (measured: 1,548) | 1,511 |
| 12 | 1,409 | 1,251 |
| 16 | 1,045 | 947 |
| 20 | 884 | 773 |
| 24 | 754 | 666 |

| Option | Gain | Decision |
| --- | --- | --- |
| Start the longest tests first | 1% on 10 processes, 9 to 13% on more | Not built. It needs a file of durations, and pays only with more processes. |
| Split the longest tests | No more than the tail, under 76 s | Not done. Each 100 seeds must also reach a dozen kinds of event, which a smaller share would not. |
| Remove the longest timers: 120 s in `nearly_all_space`, and most of 137 s in the repeated rollbacks | Under 26 s | Not done. |
| 20 processes | 42% in the model | Not shown to be safe. The only run passed 2,833 tests in 270 s at a load of 30 to 140, and then another program filled the disk. |

Twelve minutes need more than 24 processes in that order, or half of the sum. A failed run costs more than the minutes that those would save, so the next step is several whole runs with 20 processes.

## Flaky tests

| Search | Result |
| --- | --- |
| CI at 4ccda63d, load 90 to 250 | 1 failure in 5,898 tests, until a limit of 3,000 s ended it |
| CI at ed7bfa8e, load 30 to 120 | 1 failure in 5,953 |
| 1,006 unit tests whose processes were stopped for up to 1 s, about once a second | None |
| 273 tests of the executor with sleeps and short timeouts: 4 processes on 3 busy cores | None |

So the second guess, that short timeouts and sleeps are the main cause, was wrong too. What was found is tests that **look once at something that is changing**:

| Cause | Found by | Rule |
| --- | --- | --- |
| `has_exactly` listed the bucket twice, and a deletion came in between. | The second failure | One listing. |
| A store that needs over 1 s for its status is `unreachable` in that status. | Reading, after the first failure | `wait_for_store_statuses`, and then the same assertion. |
| An acknowledged write is only on a majority, but a test salvaged one particular disk. | The same | Wait for every record file. |
| `Path.rglob` raises if a node deletes a directory meanwhile, and psutil if a process exits. | Reading | `find_paths`, `is_running` and `read_command_line`. |
| A private cache of images also hid the port reservations, so a registry could take the port of a starting cluster. | Reading | Only the images are private. |
| A sleep of 5 s stood for the sealing of a log. | Reading | Wait for the segments. |

The first failure was `test_disks_that_return_after_recover_erase_nothing_and_are_not_erased`. Its traceback was lost, and 24 more runs passed, so **its cause is not proven**. The stores' logs
show a normal recovery, and put it in `forerun status` or `forerun salvage`, where the two causes above can both act. pytest prints tracebacks only at its end, and an interruption can be swallowed
by a finalizer, so a search for flaky tests should write each one from `pytest_runtest_logreport`.

A run uses about 7 GB of temporary files, and a cold cache takes 7.5 GB more.

Two runs at once must share `XDG_CACHE_HOME`, which holds the port reservations. With separate caches, each of two concurrent runs lost one test to `address already in use`. In one, the port was traced to the other run; in the other, no record of it remained.
