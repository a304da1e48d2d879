# DEP-3. A full disk ended the node if the write that failed was to Pebble's manifest

State: fixed.

**How it showed.** A reading of our assumptions about libraries found that `Ingest` exits the process then, where the store expected an error. So does a flush or a compaction.

**Fix.** Beneath Pebble, a write to the manifest waits until there is room.

**Cost.** Saves wait meanwhile. A node that is stopped during the wait still exits with status 1, and loses nothing. So does one whose sync fails.

**Test.** `TestASaveWaitsUntilTheManifestHasRoom`, for an ingestion and a flush.
