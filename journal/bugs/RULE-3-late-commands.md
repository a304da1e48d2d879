# RULE-3. A late copy of an administrator's command undid later ones, and could bring back a replaced token

State: fixed.

**How it showed.** The first connection of a `site rotate` stalled, so the command went to another address and succeeded. After a second rotation the first copy arrived, and the replaced token worked again.
A withdrawal that had been undone came back in the same way.

**Cause.** Each node gave a request its identity on arrival, so two copies were two acts.

**Fix.** The client sends one random number with all copies, in `Logitx-Request`. The state remembers the number with its outcome, a refusal included, and a further copy only gets that outcome.
A change of nodes is made after its request is noted, so there a copy may finish the change, unless another change of that node has been asked for since.
Numbers last for 15 minutes of the ledger's clock, while a node waits at most 5 minutes on a silent connection. Only the last 2,048 are kept.

An independent check found two gaps, which are closed. A change of nodes that the ledger refused could still be made by a late copy, so the refusal is now noted before it is given.
A rotation that had timed out was a new request when repeated, so its number now follows from the token that waits in the `.pending` file.

A command that was given up could still take effect after its repeat and a contrary command, since those have other numbers. So the client now first asks how many commands have been decided, and names that point in `Logitx-After`.
The state refuses the command as `overtaken` if another about the same site, reader, settings or the nodes has been decided since, even one that changed nothing, or if it no longer remembers that far back.
A sender that is still waiting sends it again, so commands that run side by side all succeed. A change of nodes is made up to 10 s after its request was noted, so another change of that node waits until it is made, refused or that old.
A command that nothing has overtaken may still take effect late, and `logitx` says that it may have. A caller who sends no `Logitx-After` is served as before, and has no such protection.

**Cost.** There are two new headers, the route `GET /v1/admin/point`, the reason `overtaken`, and new fields in an act and in the state. Every command takes one more round trip, and a change of nodes that has nothing to do takes an entry of the ledger.

**Test.** `TestALateCopyOfAnAdministratorsCommandUndoesNoLaterOne`: a rotation, one that timed out, a withdrawal, a command that was refused, and the removal of a node. `TestALateCopyOfARefusedRemovalRemovesNothing`,
`TestACommandThatWasGivenUpUndoesNoLaterOne`, `TestCommandsSideBySideAreAllCarriedOut` and `TestAChangeOfNodesWaitsForAContraryOneThatMayStillBeMade`.
The first and third hold back one later turn of the connection than they did, because the question about the point now comes first. The third ends by showing that what it holds is the command.

**An independent attack** found that a further copy of a change of nodes was not overtaken by a change of another node. It now is (`TestALateCopyOfAChangeOfNodesIsOvertakenByAChangeOfAnother`).
