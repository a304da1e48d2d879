# OPS-8. An interrupted override never writes its files

State: open.

**How it showed.** Found by an independent tester of the operator's tools. `node override --confirm` was killed once the node had carried it out. The repeat was refused, so a survivor that had been removed got no new certificate, and every client refused it.

**Cause.** The command wrote the certificate, and noted the history, only after a successful answer.

**A fix that was taken back** had a refused repeat take those steps if the node served as the only voter. An independent tester showed that it also did so when nothing had been interrupted, and then took later removals out of the certificates.

**What to do.** The tester's cluster came back after `admin.json.ended` was deleted, `logitx renew` was run, the dead nodes were removed and the survivor's file was copied out.

**Test.** `TestARepeatedOverrideFinishesTheFiles` is expected to fail.
