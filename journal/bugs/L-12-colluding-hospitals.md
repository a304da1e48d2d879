# L-12. Hospitals that collude can ruin the labels

State: a limit.

**Found by** a reading of the page on security.

**How it showed.** Three hospitals of eight get perfect scores, and then upload the opposite of the truth. The labels lose over 0.1 of AUROC.

**Cause.** With no audit, an expert and a liar give the rule the same inputs.

**No fix is possible without an audit.** Take three hospitals with far better scores than the other five, and uploads that contradict theirs. In one world the three are right, and in the other they know the validation labels and lie.
The rule gets the same inputs in both. What only a few sites know must reach the labels, so it follows the three in both. Labelled reference items tell the worlds apart, and those are [the audit](../blind-audit.md).

**Test.** `TestThreeHospitalsOfEightCannotRuinTheLabels` is expected to fail.
