# A set of outputs gave its consumers a random order

A model-run reading of the builder found this. With `outputs={"tumor.bam", "normal.bam"}`, a consumer's `{task}` listed the two files in an order that changed between processes.

**Cause.** Sets were refused as values and sorted as inputs, but `outputs` took any iterable.

**Fix.** A set of several outputs is refused. Sorting it, as for inputs, would put `normal.bam` first every time, although the program says the opposite.

**Cost.** Such a program needs brackets. **Test.** `test_set_of_outputs_is_refused`.
