# FILE-43. Validation items carried their own labels to every site

State: fixed.

**How it showed.** An independent check of files packed WFDB headers with `# Dx:` comments, and images in a folder for each class. Labels as JSON, in `.gz` or `.npz` files, or as a table of findings also became items.

**Cause.** The guard of FILE-2 looked only for a stray table or array.

**Fix.** When a table of labels is joined with the manifest, it is refused if one word of the items' paths, comments or further text files divides a class. That needs no list of codes. With an array, `manifest pin` looks for the classes' names.
The guard against strays also goes by a file's name, and looks into compressed files.

It does not read DICOM tags, pixels or the order of the items, and says nothing of a class with under 10 cases. The guide says so.

**Test.** `TestItemsMayNotCarryTheirValidationLabels`, and five cases of `TestLabelsAreNeitherListedNorPacked`.
