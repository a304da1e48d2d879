# OUT-11. A node with a hung disk that is then cut off breaks off a few answers

State: probably fixed. The scene that first showed it was never traced.

**How it showed.** In both of [the later runs](../stall-runs.md#the-commands-of-out-4-out-5-and-out-6) of the independent check's command for OUT-5, in the scene `hung-then-cut`. Within 30 ms of the node's first refusal, the answers to 15 and 16 uploads ended with no reason.
A client takes that for an unknown outcome and sends them again, and the other nodes served throughout. The scene alone, played twice at 122d618, did not show it, so we do not know whether it is new.

**Cause.** Most likely the node's port was full, and it closed connections on which sites were awaiting answers. We have reproduced that with a smaller port, but the two runs themselves were not traced.

1. While the disk hangs, requests pile up, and some sites of the check open more than the 16 connections that a token protects. [The API's guide](../../docs/reference/api.md) warns that the rest may be closed.
2. A full port closed a connection of the largest group, whether it was idle or in the middle of a request. The surplus connections of one token are such a group.
3. A slow node sends the header of its response at once, so the client sees an answer that breaks off. The check would have sent the request again if a kept connection had closed with no byte of an answer.

A build that logged each closed connection, and whose port had 1 MiB in place of 80 and half of the room for each site, played the scene five times. In two, it closed 9 and 5 connections of sites in the middle of a request,
all within 0.1 s of its first refusal. The check reported the same broken answers at the first of those moments; we did not look up the second. The smaller port also broke other rules, in `trap-wipe`.
With the real limits, the port closed nothing in ten plays of the scene, and no answer broke off. The builds that would have logged a handler's panic logged none.

So the port must have been nearly full beforehand. Both runs had played `trap-wipe` just before, in which we saw a port fill, and the check keeps an idle connection for 10 s. We have not shown that those connections were still there.

**Fix.** When the port's rules choose a token's surplus connection in the middle of a request, it closes the longest idle surplus connection of any token instead. The rules between strangers and sites are as before.
Once no surplus connection is idle, a busy one still gives way, as the API's guide says, since the port's memory must stay bounded.

**Cost.** One token's flood of requests can now close the idle surplus connections of other tokens. Their 16 protected ones stay.

**Test.** `TestAFullPortClosesAnIdleConnectionBeforeOneOnWhichASiteAwaitsAnswers` shows step 2, with no network and no clock. `TestAnIdleConnectionGivesWayOnlyToABusyOneOfASite` shows that a flood of strangers gains nothing.

**The runs that traced it.** Up to five clusters shared six cores, so their times say little, and we did not trace their long waits. No run broke a rule of safety. These had the real limits and seed 8106.

| faults | rate | broken rules |
| --- | --- | --- |
| `hung-then-cut` twice | 1,500 | none |
| `hung-then-cut` three times | 1,500 | none |
| `hung-then-cut` twice | 3,000 | a gap of 4.70 s |
| the whole command | 1,500 | in `starved-then-cut`, refusals of up to 5.58 s and one hang-up ([OUT-5](OUT-5-starved-node-refuses-late.md)) |
| the same, two runs side by side | 1,500 | gaps of 6.48 and 4.54 s, as the load began |

**Tried on the real system.** An independent tester saw protected and busy connections, and newcomers, survive three kinds of flood. One token's flood closed all 30 of another's idle surplus connections.

**A later attempt to reproduce it** played the whole command once more, and then `hung-then-cut` four times among three of `trap-wipe`, on three cores with the real limits and the same seed.
No answer broke off, among 230,595 receipts. The second run broke no rule, and its slowest refusal took 1.9 s. The first had refusals of up to 8.0 s, and those that it printed were in `starved-then-cut` (OUT-5).
