# REST-206. Release 0.3 took a later node's payloads for damaged

State: fixed from level 4.

**How it showed.** An independent check moved a node's state and ledger aside at level 3, and started release 0.3 on its payloads. That release could not unpack them, and set the file aside.

**Cause.** Level 3 allows a new stored form in files of the same name, and only the state and the ledger had the level.

**Fix.** From level 4 the store has an empty file with the level in its name. Releases 0.3 and 0.4 take it for a file of another format, and stop before they touch anything. This release refuses a higher level in the same way, so later levels need no new name.

Level 3 cannot have that file. Release 0.4 must still open such a store, and tests names exactly as 0.3 does. So a cluster is protected once its upgrade to 0.5 has been finalized.

**Cost.** One empty file. It stays if an override takes the cluster back to a lower level, and then that node cannot go back to 0.4 with its payloads.

**Test.** `TestAReleaseThatDoesNotKnowAStoresLevelRefusesItUntouched` fails if the file is not written. `TestTheStoreIsToldTheLevel` covers the machine's part.
