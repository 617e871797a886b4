# An abbreviated UUID in `CUDA_VISIBLE_DEVICES` gave no GPU

A model-run check of resources found this. The worker started without a message, and tasks with `gpu` waited.

**Cause.** Entries were compared as whole strings, in a set. That also lost an entry after a space, ignored the order, and took GPUs after `-1`, which hides them from CUDA.

**Fix.** An entry is an index or a unique prefix of a UUID. Any other ends the list, as in CUDA, and is logged. This costs nothing.

**Test.** `test_worker_takes_the_gpus_that_cuda_would` in `tests/unit/executor/test_devices.py`, with a stand-in for `nvidia-smi`.
