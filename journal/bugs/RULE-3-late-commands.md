# RULE-3. A late copy of an administrator's command undid later ones, and could bring back a replaced token

State: partly fixed.

**How it showed.** The first connection of a `site rotate` stalled, so the command went to another address and succeeded. After a second rotation the first copy arrived, and the replaced token worked again.
A withdrawal that had been undone came back in the same way.

**Cause.** Each node gave a request its identity on arrival, so two copies were two acts.

**Fix.** The client sends one random number with all copies, in `Logitx-Request`. The state remembers the number with its outcome, a refusal included, and a further copy only gets that outcome.
A change of nodes is made after its request is noted, so there a copy may finish the change, unless another change of that node has been asked for since.
Numbers last for 15 minutes of the ledger's clock, while a node waits at most 5 minutes on a silent connection. Only the last 2,048 are kept.

An independent check found two gaps, which are closed. A change of nodes that the ledger refused could still be made by a late copy, so the refusal is now noted before it is given.
A rotation that had timed out was a new request when repeated, so its number now follows from the token that waits in the `.pending` file.
Any other command that ends with no answer may still take effect for a few minutes, and says that it may have. That can be after its repeat and a contrary command.
`TestACommandThatWasGivenUpUndoesNoLaterOne` shows that, and is expected to fail.

**Cost.** There is a new header, two new fields in an act, and one in the state. A change of nodes that has nothing to do now takes an entry of the ledger.

**Test.** `TestALateCopyOfAnAdministratorsCommandUndoesNoLaterOne`: a rotation, one that timed out, a withdrawal, a command that was refused, and the removal of a node. `TestALateCopyOfARefusedRemovalRemovesNothing`.
