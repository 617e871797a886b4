# An exhausted iterator became an empty list

A model-run check of the clients found this. One `map` object for each gene panel was used for alternating samples. The third
sample got no genes, and "no findings" was released.

**Cause.** The builder remembered the latest iterator of each keyword, and could ask only generators whether they had ended.

**Fix.** Python cannot tell an exhausted iterator from an empty one, so every iterator without items is refused, in values,
`inputs` and `outputs`. The memory of iterators is deleted. Remembering all of them would still have missed one that the caller
consumed. `read_sample_sheet` had the same mistake: an iterator as `constant_columns` checked only the first sample.

**Cost.** A generator that may rightly be empty must be a list. A partly consumed iterator remains undetectable.

**Test.** `test_iterator_that_was_exhausted_elsewhere_is_refused` in `tests/unit/job/test_builder.py`.
