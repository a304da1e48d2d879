# L-9. Exchanges and models from level 0 are not tied to their cluster, items or ban

State: open.

**Found by** a reading of the journal.

**How it showed.** At level 0 the ledger counts predictions of other items, and an undeclared fixed model under the ban. An exchange from level 0 counts the models of another such cluster even after the upgrade.

**Cause.** Commands of level 0 cannot say what an upload was made for, and an exchange from that level never gets an identity.

**Fix.** None was tried. The rules of level 0 are frozen.

**Test.** `TestAnExchangeFromLevel0RefusesWhatWasMadeForSomethingElse` is expected to fail. It does not cover the erased upload that returns at level 0 (SITE-100).
