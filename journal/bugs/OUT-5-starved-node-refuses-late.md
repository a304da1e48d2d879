# OUT-5. A node that is cut off while it has almost no processor time refuses later than 5 s

State: open.

**How it showed.** With 3 ms of every 100, such a node took up to 8.6 s at 33f31e5, and 5.6 s in the fifth check. The other nodes served throughout.

**Cause.** It has not been traced. Such a node is nearly a paused one.

**Fix.** None has been tried.

**Test.** `TestOpenStallOfAStarvedNodeThatIsCutOff`, which showed 5.9 s. It is expected to fail at times.
