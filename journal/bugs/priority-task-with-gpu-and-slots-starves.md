# A task of a higher priority never had its GPU and its slots at once

A model-run check of the schedulers found this. With priority 10, four slots and one GPU, it had not started after 60 s beside a job of priority 0.

**Cause.** A worker reserved only what the task lacked at that instant. While it gathered slots, a small task of the other job took the free GPU.

**Fix.** A reservation of slots also withholds the task's units.

**Cost.** The GPU idles while the slots are gathered.

**Tests.** `test_priority_task_keeps_a_free_gpu_while_it_gathers_slots` in `tests/simulation/test_resources.py`.
