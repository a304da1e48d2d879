# OPS-8. An interrupted override never writes its files

State: fixed.

**How it showed.** Found by an independent tester of the operator's tools. `node override --confirm` was killed once the node had carried it out. The repeat was refused, so a survivor that had been removed got no new certificate, and every client refused it.

**Cause.** The command wrote the certificate, and noted the history, only after a successful answer.

**A fix that was taken back** had a refused repeat take those steps if the node served as the only voter. An independent tester showed that it also did so when nothing had been interrupted, and then took later removals out of the certificates.

**Fix.** An override now needs `authority.json`, and notes its history there as its last step. A node that serves after an override names that history when it refuses another.
If the file has no note of it, the repeat writes the files. It also does if the files still refuse that node for a removal from before the override:
an independent check showed that a restore, or a repeat that names another member, raises the note too. Otherwise the repeat is refused and changes nothing.
The ledger does not keep the survivor's name, and the files' own state answers the question without a new saved field. A repeat keeps what clients have learnt of later removals. A node of 14aac4f5 does not name the history, so upgrade the survivor first.

**Test.** `TestARepeatedOverrideFinishesTheFiles`, which also repeats the command after a later removal, and those in `cmd/logitx/override_repeat_test.go`.
