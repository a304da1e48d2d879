# USER-1. Inviting every site froze a pilot's generation

State: fixed.

**How it showed.** An independent check invited 634 sites and started six. A model of four times the bound's age got a receipt.

**Cause and fix.** Sites that had never started counted towards the participation. See [who-holds-a-generation.md](../who-holds-a-generation.md).

**Test.** `TestSitesThatHaveNeverStartedHoldNoGeneration` and `TestFinalizingFreesAPilotThatWasHeld`.
