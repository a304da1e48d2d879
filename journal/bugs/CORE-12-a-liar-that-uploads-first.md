# CORE-12. A liar that uploaded first had right audit labels declared wrong

State: fixed.

**Found by** an independent check of the fixes, before any release had them.

**How it showed.** In a rare class, the verdict that the lone liar had brought about outlasted the arrival of sound sites.

**Cause.** A verdict stood for as long as a single site failed.

**Fix.** It stands on one failure only while no other site passes in that class.

**Test.** `TestALiarThatUploadsFirstIsMutedOnceASoundSitePasses`.
