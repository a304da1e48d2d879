# OUT-4. A leader that is paused again and again can keep the lead, and receipts stop for 3.6 s

State: open.

**How it showed.** In 1 of 21 scenes of an independent check, the leader of three was paused for 0.4 to 0.8 s at a time, with 20 ms between. It called itself slow after 1 s, and gave up the lead only 3.9 s later. The fifth check did not meet it.

**Cause.** By the logs, the followers kept returning to the leader between its pauses, and its time for handing over is counted in ticks, which a pause holds up.

**Fix.** None has been tried. The leader could give up about a second after the verdict, by the clock.

**Test.** `TestOpenStallOfALeaderThatIsPausedAgainAndAgain` stages it, and may fail, but has not been seen to. The scene is `flap` in the black-box check.
