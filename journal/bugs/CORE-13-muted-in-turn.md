# CORE-13. Swapped audit columns muted every site in turn

State: fixed at level 2.

**Found by** an independent check of the fixes, before any release had them.

**How it showed.** Five hospitals uploaded 3 s apart. All were muted in two classes, which were still called protected.

**Cause.** A mute takes a site's balance away, so no two sites ever failed at once.

**Fix.** A failure beside an earlier mute is enough for a verdict, if no site passes in that class. The verdict ends that mute.

**Cost.** The first site's uploads abstained from those classes until it uploaded again. Since the rest of [L-13](L-13-audit-labels-of-other-items.md) was fixed, it is not muted.

**Test.** `TestSitesThatFailOneAfterAnotherShowThatAuditColumnsAreSwapped`.
