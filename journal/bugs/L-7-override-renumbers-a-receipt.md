# L-7. After an override, a receipt from the last moment can return under a new id

State: open.

**Found by** a reading of the known issues.

**How it showed.** One upload has one version at the lost leader, and another at the survivor.

**Cause.** The survivor cannot know whether the end of its log was committed, so it numbers those commands apart.

**Fix.** None was tried. Keeping the id could give one version two meanings (LEDGER-12).

**Test.** `TestAnOverrideKeepsTheIDOfAReceiptFromTheLastMoment` is expected to fail. It applies one record with and without the mark that an override gives it.
