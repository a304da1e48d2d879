# SITE-91. A new cluster gets predictions for the old cluster's items

State: fixed at level 1.

**How it showed.** Found by an independent tester of the clients. A cluster was set up anew with the same names and other images. The sites' spools sent their old predictions, and the agents took their passes for finished. The labels were 0.963 where the model gave 0.039.

**Cause.** The spool treated another cluster like a restore, and did not know which reference set its predictions were for.

**Fix.** Each model is stamped with its exchange's identity and the pin that the site knows, each request says so, and the ledger refuses the rest as `wrong_exchange`. [The design](../generations-after-a-restore.md) has the reasons.

At level 0 the client compares the pins itself (`python/tests/test_level_0.py`). That misses every case in which one is not known, and to take an unknown pin for another discarded good uploads after `restore --new-authority`.
A model that 14aac4f5 spooled, or that was made for an exchange from level 0, has no identity. It is judged by its pin alone, and counts if it has none.

**Cost.** Another cluster's predictions are refused even for the same items.

**Test.** `python/tests/test_agent_new_cluster.py` and `TestTheLedgerRefusesWhatWasMadeForSomethingElse`.
