# LEAD-14. A Series of positives was refused once a class had been appended

State: fixed.

**Found by** an independent check of the Python library.

**How it showed.** `positives=labels.sum(axis=0)`, with the numbers that pandas gives by default, raised "positives has shape (2,)".

**Cause.** `new_model` took anything with `keys` for named counts.

**Fix.** It asks `names_of`, as the rest of the library does.

**Test.** `test_an_appended_class_that_the_caller_gives_is_never_dropped`.
