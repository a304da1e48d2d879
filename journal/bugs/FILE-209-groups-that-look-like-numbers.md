# FILE-209. Groups whose names look like numbers were merged

State: fixed.

**Found by** an independent check.

**How it showed.** The releases 1.1 and 1.10 became one group, and so did the wards 2E1 and 20. With cuts, an age of -1 counted as a child's, and DICOM's ages were refused.

**Cause.** Every cell that could be read as a number was keyed by its value.

**Fix.** With no cuts, only a whole number loses the zeros after its point. With cuts, DICOM's ages and capped ages are read, and a single value below 0 is refused unless there is a cut at or below 0.

**Cost.** `1.5` and `1.50` are now two groups, which the printed counts show.

**Test.** `TestGroupsAreReadAsPeopleTypeThem` and `TestGroupsThatCannotBeUsedNameTheCause`.
