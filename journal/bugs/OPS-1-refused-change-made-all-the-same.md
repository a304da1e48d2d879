# OPS-1. A change of nodes that had been refused was made all the same

State: fixed.

**How it showed.** Found by an independent tester of the operator's tools. A follower was paused for 2 s just as it had taken a `node remove` or `node replace`. The command sent a copy to another node, and ended with the final refusal `unsafe`.
A second later the node was out, in 9 tries of 40. After a replacement no file had been written for the new machine.

**Cause.** The note of a refusal (RULE-3) stops only the copies that have not been noted yet. The paused node had noted its copy, asked the leader for the change when it resumed, and got it.

**Fix.** The membership now counts *rounds*. A node reads the round before it notes a request, and the leader makes the change only in that round.
Before a node gives a final refusal, it has the round ended by a committed membership. It then looks once more, and answers with success if the change has been made meanwhile. No clock is involved.

**Cost.** The membership and a change have the new field `Round`. Each refusal takes one more entry, and begins a new epoch, as a readmission does.
Another change of nodes that is under way at that moment is answered with `unavailable`, and `logitx` sends it again.

**Test.** `TestAChangeOfNodesThatWasRefusedIsNotMadeByACopyThatWasUnderWay`.

**Tried on the real system.** An independent tester made 40 reruns and 179 races with a paused node. No change that was refused as `unsafe` was made, and each success was real.
