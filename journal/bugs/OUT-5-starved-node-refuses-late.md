# OUT-5. A node that is cut off while it has almost no processor time refuses later than 5 s

State: partly fixed.

**How it showed.** With 3 ms of every 100, such a node took up to 8.6 s at 33f31e5, and 5.6 s in the fifth check. The other nodes served throughout.

**Cause.** A node refused after 40 ticks without a majority. Those are 2 s, but a process skips the ticks in which it does not run, so a starved one needed 40 turns on a processor.

[The sixth check](../sixth-check.md) met a second cause at 3f8d2f7: 473 refusals were late, the slowest at 5.55 s, and 70 uploads were hung up on with no reason.
Every refusal of a request with a body closed its connection, so each cost a new handshake. The check makes about 400 requests a second of the starved node, whatever that advises.
A trace showed about 1,750 handshakes in the queue, which is all that the port has room for. The requests behind them were refused late, and the port closed some to make room.

**Fix.** It also refuses once 2.5 s have passed, counting skipped ticks. One pause counts for at most 1.75 s, so a node that wakes has time to hear its peers first.
A retryable refusal now keeps the connection, if the caller has shown a valid token and all of a body of at most 64 KiB has arrived.

We played `starved-then-cut` three times in each run, at `-rate 1500 -disk 1500M -seed 8106`, with two runs sharing five cores.
Before that change, the two runs had 301 and 2,598 hang-ups, and refusals of up to 5.4 and 5.9 s. After it, four runs had no hang-up. Their slowest refusals took 3.6, 4.5, 4.7 and 5.8 s, so the last still broke the limit, 182 times.

**What stays open.** A process that does not run cannot refuse. Torture lets a starved process overdraw its allowance, and then stops it until that is paid off. At 0.03 cores, 0.2 s of work on several cores cost it 6.5 s in one piece, as a trace showed.
That run and one more of five broke the limit, when one pause still counted for only 0.75 s. With 1.75 s, five runs of five refused in time.
Nor can a node refuse more callers than it has time to shake hands with. The check's requests take up to 5 s there even before the cut, and callers that open connections fast enough can still fill its port.

**Cost.** A node that is paused for seconds during an election refuses a little sooner, and its clients try another. The refusal of a small request whose body is still on its way leaves 10 ms later.

**Test.** `TestAStarvedNodeThatIsCutOffRefusesByTheClock`, `TestOneLongPauseDoesNotMakeAFollowerRefuse` and `TestACutOffNodeKeepsTheConnectionOfASmallRequestThatItRefuses`. `TestOpenStallOfAStarvedNodeThatIsCutOff` is expected to fail at times.

**Independent check** of the first fix. It found nothing, and saw the tests fail with the fix taken out.
Another sent about 9,500 refused requests whose bodies were themselves requests, cut at random. No kept connection took a body for a request, or got stuck.

**After the second fix of [STALL-9](STALL-9-two-faults-in-a-row.md).** On one thread a node overdraws less. With up to three clusters on six cores, 10 runs of 11 refused in time, and the other after 5.3 s. The node needs about half a second of running to find that it is starved, and can still overdraw before that.

**A further attempt** looked for a quota every 0.1 s in place of 0.25 s, and refused after 2 s by the clock in place of 2.5 s. In five runs of each build, side by side on five shared cores, it always refused in time, and the unchanged build once took 5.07 s.
It was left out. One run is no evidence, and every node that skips ticks would refuse sooner, also during an election.

**With the rations.** Seed 410000005 starves the leader to 0.15 cores and cuts it off. In virtual time it failed in four runs of four: seven or eight reads were refused after 5.0 to 5.4 s.
With `readerHandshakeRest` at 1 ms in place of 50, it passed three runs of three. So those reads wait for the ration of readers' handshakes, which has no time limit, and not for the processor.
The ration was left as it is. [Its own gain is not proved](../starved-nodes.md#each-measures-own-gain), but a change needs many runs of starved majorities on real processes, which were not made.
