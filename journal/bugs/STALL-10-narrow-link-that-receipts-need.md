# STALL-10. A narrow link that every receipt needs can still make a site wait 4 to 5 s

State: open.

**How it showed.** After the fixes of STALL-1 to STALL-5 and STALL-8, and before the ledger's fixes, each of seven seeds was run 8 times, four at once on 8 cores. A compiler and some tests shared those cores during the first two seeds.

| seed | failures in 8 | longest gap of a failure |
| --- | --- | --- |
| 330108601 | 3 | 7.6 s |
| 220106007, 220106606 and 330109104 | 0 | |
| 6100170 | 1 | 5.2 s, and a claim of `status` was not borne out in time |
| 330109013 | 2 | 3.3 s |
| 940041 | 2 | 4.1 s |

Seed 940041 failed again, with 4.9 s, in one run on the code with all the fixes. At 33f31e5 it had passed 8 of 8 and 24 of 24, so **this may be a step back.** No run lost a receipt or gave a wrong answer.

**Cause.** It has not been traced. Reads get more of a narrow link since STALL-3, which is the first thing to suspect: an abandoned change of the same kind made this seed fail 5 runs of 104. Each receipt also has one more round trip since KNOWN-B6.

**Fix.** None has been tried.

**Test.** `TestOpenStallOfANarrowLinkThatEveryReceiptNeeds` and `TestOpenStallOfANarrowLinkBesideAStarvedNode`. They are expected to fail at times.
