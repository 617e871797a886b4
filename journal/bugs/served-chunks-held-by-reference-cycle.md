# A reference cycle held every chunk that a worker served

**How it showed.** A worker's peak memory was 788 MB after the stores had pulled 1 GB from it. At 9f95422 it was 56 MB.

**Cause.** The timer that limits a read's time in the queue was a closure that rescheduled itself. It thereby referred to itself, and through `asyncio.timeout` to the request's task, which
keeps its reply of 1 MiB. Workers run the cycle collector only every 10,000 allocations.

**Fix.** The timer is an object whose callback gets the timeout as an argument. The peak is 56 MB again.

**Test.** `test_transfer_leaves_no_buffer_to_the_cycle_collector` turns the collector off, uploads, reads and copies blobs, also from sources that lack them, and then measures what a collection frees.

## Other cycles

We then ran a night with a lost store and rack, with the collector off in every node, and listed what each collection freed. All cycles of any size had one shape: a frame holds a failed task
or future, whose exception's traceback holds that frame, and with it every frame that the exception passed. While a store was down, each commit left its blobs in one.
`StorePool`, the RPC server and client, `run_blocking`, `run_until_first` and `run_until_all` now drop that reference. The eight cases of `tests/unit/net/test_reference_cycles.py` all failed before.
