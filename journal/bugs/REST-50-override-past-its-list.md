# REST-50. An override whose node had applied a later act dropped the corrections in its list

State: fixed at level 2.

**Found by.** A reading of the fixes for restores, and then a run on real nodes.

**How it showed.** The survivor had one enrolment more than the list, in which one site had been set `revoked` by hand and another `withdrawn`. The command said that no correction was used. The token worked, and the withdrawn site's uploads counted.

**Cause.** [REST-37](REST-37-override-drops-corrections.md) was mended only for a later act that the node had yet to apply.

**Fix.** The node lists its own state, sets the corrections in that list, and overrides with it. So the rules meet a list that fits the state exactly, and none of them changes. The plan names the corrections.

**Limit.** The corrections of a list from an earlier incarnation are not used, since a restore may have applied them and the operator undone them. Nor is the revocation of a token that has been replaced since.

**Test.** `TestAnOverrideThatIsPastItsListObeysTheCorrectionsInIt` and `TestOnlyCorrectionsAreCarriedFromAListThatTheStateIsPast`.
