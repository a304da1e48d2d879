# OPS-8. An interrupted override never writes its files

State: fixed.

**How it showed.** Found by an independent tester of the operator's tools. `node override --confirm` was killed once the node had carried it out. The repeat was refused, so a survivor that had been removed got no new certificate, and every client refused it.

**Cause.** The command wrote the certificate, and noted the history, only after a successful answer.

**Fix.** A repeat is still refused, but first takes those steps if the node serves as the only voter, in a history other than the first. So repeat the command before other nodes have rejoined and got their votes.

**Cost.** None.

**Test.** `TestARepeatedOverrideFinishesTheFiles`.
