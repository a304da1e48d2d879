# CORE-33. Weak but sound models sat out of a hard class

State: what remains is a limit.

**Found by** an independent check of the fixes, before any release had them.

**How it showed.** Eight hospitals had an AUROC of 0.61 each, on 25 validation cases. The consensus lost 0.023 on average, and up to 0.09.

**Cause.** The fix of L-14 took the weight from a model that gained under 2 nats on 20 cases. Half of such models do so by luck.

**Fix.** It takes 80 cases.

**Cost.** [L-14](L-14-unscored-shifted-models-are-muted.md) stays open for classes with fewer. With more, a model whose AUROC is under about 0.57 can still sit out.
We tried letting a model keep its weight if it agrees with another. Such weak ones do not: 161 of 400 sat out either way. Blind ones that agree then sat out in 53 cases of 400, in place of 397.

**Test.** `TestSoundModelsDoNotSitOutOfAHardClassWithFewCases`.
`TestWeakModelsDoNotSitOutOfAClassWithManyCases` shows the cost, and is expected to fail.

## In release 0.4

The remainder is [a stated limit](../../docs/reference/consensus.md#limits). `TestWeakModelsThatSitOutOfAClassLeaveItNearTheirMean` holds it to its bound.
