# OPS-23. `node add` and `node replace` changed the cluster before they checked the new file

State: fixed.

**How it showed.** In an independent check of the operator's tools, a node was added with another's public address, and a healthy node was put out by a replacement with a bad `--marker-dir`. Both commands then failed.

**Cause.** The file was made, and so checked, only after the change.

**Fix.** The command drafts the file first.

**Test.** `TestAnOperatorsSlipsAreRefusedOrReported`.
