# A polling loop counted as busy

Under a load average of 100, the differential suite passed its timeout of 480 s. One script remained: `while sleep 1; do :; done &`, which must fail as idle after 10 s. Twelve copies of it
took 12 to over 75 s at a load average of 75.

A thread that is runnable in two consecutive samples counts as waiting for a core. But the supervisor took a sample at its first wake-up after the deadline, and that was often the exit of a `sleep`, which
wakes the loop. The loop also had the samples' period of 1 s, so each sample found it running again.

Samples now happen only on the supervisor's timer, at random intervals of 0.5 to 1 s. The twelve copies then took 10.7 to 12.1 s.
Counting only a thread that has not slept between the samples was rejected: a pipeline on an overloaded host sleeps often, and would be taken for idle.
