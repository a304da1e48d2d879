# OUT-5. A node that is cut off while it has almost no processor time refuses later than 5 s

State: partly fixed.

**How it showed.** With 3 ms of every 100, such a node took up to 8.6 s at 33f31e5, and 5.6 s in the fifth check. The other nodes served throughout.

**Cause.** A node refused after 40 ticks without a majority. Those are 2 s, but a process skips the ticks in which it does not run, so a starved one needed 40 turns on a processor.

**Fix.** It also refuses once 2.5 s have passed, counting skipped ticks. One pause counts for at most 1.75 s, so a node that wakes has time to hear its peers first.

**What stays open.** A process that does not run cannot refuse. Torture lets a starved process overdraw its allowance, and then stops it until that is paid off. At 0.03 cores, 0.2 s of work on several cores cost it 6.5 s in one piece, as a trace showed.
That run and one more of five broke the limit, when one pause still counted for only 0.75 s. With 1.75 s, five runs of five refused in time.

**Cost.** A node that is paused for seconds during an election refuses a little sooner, and its clients try another.

**Test.** `TestAStarvedNodeThatIsCutOffRefusesByTheClock` and `TestOneLongPauseDoesNotMakeAFollowerRefuse`. `TestOpenStallOfAStarvedNodeThatIsCutOff` is expected to fail at times.

**Independent check.** It found nothing, and saw the tests fail with the fix taken out.
