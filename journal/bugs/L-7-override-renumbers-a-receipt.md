# L-7. After an override, a receipt from the last moment can return under a new id

State: a limit.

**Found by** a reading of the known issues.

**How it showed.** One upload has one version at the lost leader, and another at the survivor.

**Cause.** The survivor cannot know whether the end of its log was committed, so it numbers those commands apart.

**Why there is no fix.** Take a survivor whose log ends in an upload that would be version 5. In one case the others committed it, and the site has receipt 5. In another they elected a new leader, which gave version 5 to another site's upload.
Their disks are then lost, and the survivor's is the same in both cases. The first needs it to keep the number. In the second, that gives one version two lists (LEDGER-12), which nobody would notice. A new id is noticed: the incarnation changes, and the client gives the old id as `replaces`.
Only that site knows which case it is, and an override cannot wait for a clinic.

**Test.** `TestAnOverrideKeepsTheIDOfAReceiptFromTheLastMoment` is expected to fail. It applies one record with and without the mark that an override gives it.
