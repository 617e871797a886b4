# A translated `#N/A` or a subheading in brackets dropped samples

A model-run check of the clients found this. A row that started with `#I/T`, `#N/B` or `########` was skipped, and so was every row below `[Plate 2]` in `[Data]`.

**Cause.** Only the English and German errors were told from comments, and any row in brackets ended `[Data]`.

**Fix.** An error is recognized by its form in any alphabet; the few translations without a slash or a final mark are listed, from memory. A complete row that starts with five or more `#` is refused.
So is a section that Illumina does not define if its first row resembles a sample. Rejected on paper: refusing every unknown section, because laboratories append their own, such as `[Contact]`.

**Test.** `test_row_that_would_be_doubled_dropped_or_swapped_is_refused` in `tests/unit/job/test_sample_sheet.py`. The cost was not measured.

**The form also matched comments.** A later model-run check found that a row commented out as `#P2?` or `#FAILED!` was read as a sample if the sample column was not the first.
No form tells `#T/N` from `#N/B`, so such a row is now refused. Only the standard English errors remain data.
The test is `test_row_that_may_be_a_comment_or_start_with_an_error_is_refused`.

**One standard error has no such form.** `#GETTING_DATA`, a lead of a later model-run check, was still skipped as a comment. The set of standard errors was written
from memory of the common seven; it now has all eight of ECMA-376, and is consulted before the form. Translations of that one, which a cell shows only while a cube
function is loading, have the form of a row that was commented out, such as `#NEG_CONTROL`, and are still skipped: refusing the form would refuse ordinary comments.
