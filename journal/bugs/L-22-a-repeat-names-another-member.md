# L-22. A repeat of an interrupted override could name another member, and give up its removal

State: fixed.

**How it showed.** It was left over from [OPS-8](OPS-8-interrupted-override.md), and listed as a limit. Also, only a repeat with `--confirm` noticed the interruption.

**Cause.** Every serving node named the latest override in its refusal, whichever had made it.

**Fix.** A node names it only if the audit log says that it was made from this node's disk. Every release has written that line, so no new state is needed. A dry run gets the same number, and says to repeat the command.

**Test.** `TestOnlyItsSurvivorFinishesAnInterruptedOverride`.
