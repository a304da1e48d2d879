# CORE-32. A liar that reversed a rare class had right audit labels declared wrong

State: fixed.

**Found by** an independent check of the fixes, before any release had them.

**How it showed.** With six or seven audit cases, it went unmuted in 2 draws of 24. An AUROC fell from 0.85 to 0.45.

**Cause.** The fix of L-13 believed one failing site unless it was reversed by three standard errors, or another site gained. So few cases often give neither.

**Fix.** With under 20 audit cases, another site that passes on as many items is enough, and so are 1.5 standard errors.

**Cost.** In such a class, a wrong column can again mute the first of two sound sites to fail.

**Test.** `TestALiarInARareClassIsMutedBesideASoundSiteThatIsOutOfLuck`.
