# LEDGER-2. Of two rival overrides chance picked the winner

State: fixed.

**How it showed.** The operator overrode at node 3, which then failed, and overrode again at node 1. When node 3 came back, in 10 of 16 runs the other two stopped, and node 3 served its old history alone. The newest version fell.

**Cause.** A lineage was a count of overrides followed by a random salt. Rivals had the same count, so the salt decided.

**Fix.** The upper half of a lineage is now the number of the history that its override began, so the lineage that wins is also the one with the higher version numbers. An override is numbered above every override that its node has heard of, and is refused if the clock does not allow that.

**Cost.** Which override is the later one is judged by the clocks of the two nodes, since they knew nothing of each other.

**Test.** `TestOfTwoRivalOverridesTheLaterOneGoesOn`, which plays eight rounds.

**Independent check.** It found that the survivor of the earlier rival ignored a left-behind node that told it of the later one, and served its old history. It now takes that word from a member of any lineage (`TestTheSurvivorOfAnEarlierOverrideStopsWhenANodeLeftBehindTellsItOfALaterOne`).
