# LEDGER-14. After an override, a node that only the survivor's file named blocked every reboot

State: fixed.

**How it showed.** In an independent check, the survivor had been down while a fourth node was added. After the override and a reboot it waited for that node for ever, whether the node had been removed, as status advised, or was running.

**Cause.** A sole voter's roll call asks every node that its file names, unless the ledger lists it as a former member. Removing a name that was no member's did not list it. And an answer from an earlier history counted only if it was a member's.

**Fix.** After an override, such a removal now makes the name a former member's, and such an answer now counts, as that of a node which has promised nothing in this history.

**Test.** `TestTheSurvivorOfAnOverrideServesAfterARebootThoughItsFileNamesALaterNode`.
