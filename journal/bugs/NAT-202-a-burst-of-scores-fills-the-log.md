# NAT-202. A burst of scores holds up the ledger

State: open.

**How it showed.** An independent check played `country.toml` on fifteen machines, at 30,000 uploads a second. While the 32,000 sites had their models scored, uploads waited 9.3 s, and the leader sent 322 MB/s.

**Cause.** A score's entry carries the site's validation predictions, so every node gets them through the log, ahead of later receipts.

**Tried.** Scores now queue at their nodes, and a zone's voter passes a burst on. [That lowered the leader's peak](../where-the-time-goes.md), but uploads still wait for over 20 s at the full rate. The predictions would have to travel beside the log, as payloads do.

**Test.** `TestAScoreDoesNotSendItsPredictionsThroughTheLog`, an expected failure, shows that the entry grows with the validation set. The waits themselves need `country.toml`.
