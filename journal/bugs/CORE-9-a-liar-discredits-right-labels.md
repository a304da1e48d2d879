# CORE-9. One liar had right audit labels declared wrong

State: fixed.

**Found by** an independent check of the fixes, before any release had them.

**How it showed.** In a rare class, one quiet liar beside an earlier mute got the verdict `fits_nobody`, and was never muted. The AUROC fell from 0.79 to 0.45.

**Cause.** The fix of L-13 counted mutes as failures, and took one failure for wrong rows even if only one class had labels.

**Fix.** Mutes count only [while no site passes](CORE-13-muted-in-turn.md), and the losses of blind models never do. One site carries a verdict only if it is alone, or fails in several classes while the others lose too.

**Test.** `TestOneQuietLiarCannotDiscreditLabelsThatASoundSiteIsTooWeakToBearOut`.
