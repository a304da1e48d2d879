# STORE-2. `status` counts on a node that cannot create files in `payloads/`

State: fixed.

**How it showed.** An operator rebuilt a stopped node's `payloads` folder as root, so that the node could read it but not write to it. `status` said that the cluster could
survive the loss of any one node. When another node was stopped, no receipt came, and `status` still said "Serving".

**Cause.** The failure to create a file only failed the write, so the node merely seemed to lack a few uploads. The test of the disk created its file in the parent folder.

**Fix.** The test of the disk, which runs every second, also creates a file in `payloads`, `ledger` and `state`. A node that is not allowed to is stalled, and `status` names the folder.
That needs no upload, so it works in an idle cluster, and it ends by itself once the folder is mended.

**Test.** `TestStatusDoesNotCountOnANodeThatCannotCreateFilesOfPayloads`.

**An independent attack** read the fix, and found nothing.
