# LEAD-6. One clinic's withdrawal and a cut link end the hold on what five hospitals taught

State: fixed.

**Found by** an independent check that followed earlier leads.

**How it showed.** A class fell from an AUROC of 0.97 to 0.48.

**Cause.** A round with a new description and old labels noted the count of withdrawn hospitals as unknown. With a lost record, such a round also took the marks for 0.

**Fix.** The counts are saved with the labels that they belong to. An unknown count or mark leaves the noted one.

**Test.** `test_a_cut_link_after_one_clinics_withdrawal_ends_no_hold`.
