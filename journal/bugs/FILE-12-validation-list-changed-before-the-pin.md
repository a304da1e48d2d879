# FILE-12. A validation list that had changed since its labels were joined was pinned

State: fixed.

**How it showed.** In an independent check of files, one image was swapped between `exchange create` and `manifest pin`. A faultless model then scored 0.26.

**Cause.** Joining a table kept only the labels' order. The pin compared only the number of items, and replaced any earlier pin.

**Fix.** `exchange create` and `replace-validation` pin the list with which they joined the table. `manifest pin` refuses another list for the same set. An array names no items, so for it the first pin counts.

**Test.** `TestLabelsStayOutOfTheItemsAndTiedToThem`.
