# A `#` inside a word hid a quote from the builder

A model-run check of the clients reported this as a lead. After `\;#'` or `[[ a =~ a|#'`, a value on the next line was quoted as if it stood outside quotes,
so bash could run it.

**Cause.** The scanner took every `#` after whitespace or an operator character for a comment, also where that character was escaped or part of a pattern.

**Fix.** Such a script is scanned in both readings, and a value that needs quotes is accepted where they agree. Rejected on paper: ending the scan at such a `#`, which
refuses everything after an ordinary `[[ $line =~ ^(#|@) ]]`. A script with several of them is scanned with all as comments and with none, not in every combination.

**Cost.** A real comment with an odd quote directly after `|`, `(` or a line continuation now needs a space before it. Each template is scanned twice, and cached.

**Tests.** `test_hash_that_may_start_no_comment_does_not_hide_a_quote` and `test_value_is_quoted_after_a_hash_whose_reading_does_not_matter`.
