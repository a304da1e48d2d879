# L-12. Hospitals that collude can ruin the labels

State: open.

**Found by** a reading of the page on security.

**How it showed.** Three hospitals of eight get perfect scores, and then upload the opposite of the truth. The labels lose over 0.1 of AUROC.

**Cause.** With no audit, an expert and a liar give the rule the same inputs.

**Fix.** None was tried.

**Test.** `TestThreeHospitalsOfEightCannotRuinTheLabels` is expected to fail.
