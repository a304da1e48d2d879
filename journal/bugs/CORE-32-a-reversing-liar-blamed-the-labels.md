# CORE-32. A liar that reversed a rare class had right audit labels declared wrong

State: fixed.

**Found by** an independent check of the fixes, before any release had them.

**How it showed.** With six or seven audit cases, it went unmuted in 2 draws of 24. An AUROC fell from 0.85 to 0.45.

**Cause.** The fix of L-13 believed one failing site unless it was reversed by three standard errors, or another site gained. So few cases often give neither.

**Fix.** With under 20 audit cases, another site that passes on as many items is enough if the witnesses' values go with the labels by a standard error in all. So is a reversal by 1.5 standard errors.

**Cost.** In such a class, a wrong column can again mute the first of two sound sites to fail. At first any site that passed was enough, and that cost much more.
These runs have two real models, a class of 2%, and 400 or 800 audit items. With right labels, one of the two reverses or shuffles the class.

| the witnesses must lean by | sound site muted by a wrong column, of 400 | liar muted, of 800 |
| --- | --- | --- |
| nothing | 133 | 577 |
| over 0 standard errors | 70 | 577 |
| **over 1** | 24 | 573 |
| no leaning is enough | 20 | 559 |

In six other networks of two to eight sites, liars were muted exactly as often as before.

**Test.** `TestALiarInARareClassIsMutedBesideASoundSiteThatIsOutOfLuck` and `TestAWrongColumnOfARareClassDoesNotMuteTheBetterOfTwoSoundSites`.
