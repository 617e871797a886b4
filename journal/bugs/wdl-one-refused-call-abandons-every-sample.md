# One sample's dangling link stopped every sample's later calls

A model-run check of the clients found this. The compiler could not list that sample's directory, and refused the append with all its other calls.

**Cause.** Only a line that the parser refused was replaced by a task that fails with the reason. Any other error in a line abandoned the job.

**Fix.** In an append, each line that the compiler refuses is replaced so. The first submission is still refused whole, since nothing has run.

**Limit.** An error without a line, such as a GPU that a local cluster lacks, still ends the run.

**Cost.** The append is compiled again. At first that happened for each such line, and a model-run test with a deleted file of 5,000 calls had no result after a minute. The first refusal now
also replaces every other line with an unreadable file or that image.

**Test.** `test_call_that_the_compiler_refuses_withholds_only_its_sample` in `tests/wdl/test_closing.py`. A test in `tests/wdl/test_continuation.py` now expects a deleted file to fail its call instead of the append.
