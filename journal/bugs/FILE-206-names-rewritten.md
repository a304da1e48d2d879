# FILE-206. `predict` wrote ordinary letters as escapes

State: fixed.

**Found by** an independent check.

**How it showed.** Names with an ideographic space or a joiner named no file.

**Cause.** `str.isprintable` is false for those.

**Fix.** Only controls, separators of lines, marks of direction and bytes that are no UTF-8 are escaped. A table's names are compared in a form that is the same for the old escapes and the new.

**Test.** `test_only_what_steers_or_is_no_text_is_escaped`.

**Cost.** A name that release 0.4 wrote as undecoded bytes is scored once more.
