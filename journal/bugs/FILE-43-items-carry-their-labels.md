# FILE-43. Validation items carried their own labels to every site

State: fixed, but for the pixels.

**How it showed.** An independent check of files packed WFDB headers with `# Dx:` comments, and images in a folder for each class. Labels as JSON, in `.gz` or `.npz` files, or as a table of findings also became items.

**Cause.** The guard of FILE-2 looked only for a stray table or array.

**Fix.** When a table of labels is joined with the manifest, it is refused if one word of the items' paths, comments, DICOM tags or further text files divides a class. That needs no list of codes. With an array, `manifest pin` looks for the classes' names.
The guard against strays also goes by a file's name, and looks into compressed files.

It does not read the pixels or the order of the items, and says nothing of a class with under 10 cases. The guide says so.

**Test.** `TestItemsMayNotCarryTheirValidationLabels`, `TestDICOMTagsMayNotCarryValidationLabels`, and five cases of `TestLabelsAreNeitherListedNorPacked`.

**What stays open.** `TestTheOrderOfItemsMayNotCarryValidationLabels` is expected to fail. No check of the order has been tried. The pixels show the findings by their nature, so nothing can check those.

## In release 0.4

A class is refused if the order of the items predicts it. A rank test finds cases that gather towards one end, and an exact runs test finds them in blocks. Both also need a large effect,
since the few images of one patient often follow each other. An array gets the same test, and `manifest pin --validation-labels` checks its items' paths and tags. A set that a restore has undone is taken
again as it is, because models wait for it. Pixels show findings by nature. The tests are `TestAnOrderIsRefusedOnlyIfItPredictsAClass` and `TestAnArrayOfLabelsGetsTheChecksThatATableGets`.
