# LIAR-6. In an exchange of up to 20 sites, one clinic that stays online through an outage ages out everybody else

State: open.

**How it showed.** Of eight hospitals and twelve clinics, only one clinic stayed online, and its rows were shuffled. Past the staleness bound its uploads expelled the hospitals', and the AUROC fell from 0.738 to 0.501.

**Cause.** One site is 5% of twenty, which is enough to end a generation. So is one hospital of two.

**Test.** `test_one_clinic_that_stays_online_in_an_outage_does_not_age_out_the_rest`.
