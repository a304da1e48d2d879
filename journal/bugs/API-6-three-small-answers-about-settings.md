# API-6. Zeros become defaults, and a repeated creation is refused

State: fixed at level 1.

**How it showed.** Found by an independent tester of the API. `exchange create --window 0`, and a zero for the generation, horizon or cap, gave the default, for good. After the validation set was replaced, the very same creation was refused as `exists`. And `highest_revision` left out a revision that had only been given, where the guide seemed to count it.

**Cause.** The API takes a zero for a setting that was left out. A repeat was compared with the present labels. The answer to a site did not look at the list of its models.

**Fix.** The command refuses those zeros. A repeat is compared with the labels that the exchange was created with.
`highest_revision` was at first left as it was, and the guide reworded, which was no fix. Every answer to a site now counts the revisions that it has been given, with their `model_generation`, and the guide is as before.
The weights in that answer are still those of the newest model that was uploaded or scored. The operator's list of sites also goes by that model, or a site whose uploads never arrive would not be shown as stale.

**Cost.** None.

**Test.** `TestExchanges`, `TestACreationCanBeRepeatedAfterTheValidationSetWasReplaced` and `TestASiteIsToldOfARevisionThatItHasOnlyBeenGiven`.

**An independent attack** found that a first set which was added later, under the name `initial`, passed for the one of the creation. The state now notes which it was.

**Tried on the real system.** An independent tester saw zeros refused and a repeated creation succeed. An exchange that got a set named `initial` only later was judged wrongly, which was then mended. A second tester saw that judged rightly, also after restarts and wipes.

**The last case.** An independent tester found that if the highest revision was given to a model that was already stale, `model_generation` could be that of another stale model.
The cluster forgets such a model at once, and kept only the highest revision and the highest generation that it had forgotten. From level 1 it keeps that revision's own generation too
(`TestASiteIsToldTheGenerationOfAHighestRevisionThatWasGivenWhenStale`).
