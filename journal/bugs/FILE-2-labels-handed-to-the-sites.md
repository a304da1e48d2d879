# FILE-2. The secret validation labels were packed, and sent to every site

State: fixed.

**How it showed.** In an independent check of files, `labels.csv` lay beside DICOM images that have no extension. It became a validation item, and an agent downloaded it.

**Cause.** A listing took every file. Only `audit draw` asked where a file of labels was, and only if it was given `--manifest`.

**Fix.** There are two guards, since the labels may be read before or after the manifest is built.

- No part of a manifest is written or packed if a few of its files look like labels. The first rule for that was both [too narrow](FILE-30-other-forms-of-labels.md) and [too wide](FILE-31-sound-sets-refused.md).
- Every command that reads or draws labels refuses a file below a folder that has a manifest, also through a link. Such a folder may be copied to a drive whole.

Leaving tables out in silence was rejected, because ECG items can be CSV files, and the labels would stay in the folder.

**Cost.** Building and packing open each file twice.

**Test.** `TestLabelsAreNeitherListedNorPacked`, `TestItemsMayBeTablesOrArrays`, `TestLabelsStayOutOfTheItemsAndTiedToThem`.
