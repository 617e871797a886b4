# `check` cut an array of settings

A model-run check of `check` had two samples and the size range `[30, 150]`, which became `[30]`. A correct workflow failed, and the report did not say that an input was changed.

**Cause.** Every array with the samples' length was reduced, unless the sample needed its other files.

**Rule.** The workflow's text decides. An input lists the samples if the length of their scatter comes from it, if it is zipped with such an array, or if it is indexed over its range. The report names the reduced inputs.

A join can also pair two arrays inside its command, such as labels and files, which no expression shows. So if a join or an expression fails, the other inputs of that length that no sample uses are reduced
too. If that fails as well, the first report counts.

Reducing an input on trial, and keeping the result if the sample's calls stay the same, was rejected on paper: `length(samples)` changes them anyway, and one error hides the other inputs of its call.

**Cost.** A failing join may run once more.

**Test.** `test_check_reduces_only_the_inputs_that_list_samples` in `tests/wdl/test_check.py`.
