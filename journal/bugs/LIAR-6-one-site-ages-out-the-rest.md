# LIAR-6. In an exchange of up to 20 sites, one clinic that stays online through an outage aged out everybody else

State: fixed.

**How it showed.** Of eight hospitals and twelve clinics, only one clinic stayed online, and its rows were shuffled. Past the staleness bound its uploads expelled the hospitals', and the AUROC fell from 0.738 to 0.501.

**Cause.** One site is 5% of twenty, which is enough to end a generation. So is one hospital of two.

**Fix.** Fewer than three sites end a generation only if they are at least half of the active sites that have live uploads. An exchange that really has one or two sites goes on as before, however many are enrolled. A participation of 0 still lets generations end on time alone, and so does a lack of room.
An independent check pointed out that a generation which waits said so nowhere, so there is now the warning `generation_held`. The dashboard's headline shows it too.
The check also found that three clinics of one region, which are one voice, could still age out up to 57 others. So one or two voices, each a hospital or a region, now end a generation only if they are at least half of the voices, or have at least half of the sites, that have live uploads.

**Cost.** A small exchange that most of its sites have left for good stops ageing until they are withdrawn or revoked. Uploads are still accepted and published meanwhile, but each site has only three scores in that generation. Of only two sites, one still ages out the other. The rule has changed, so an older log would replay differently.

**Test.** `test_one_clinic_that_stays_online_in_an_outage_does_not_age_out_the_rest`.
The transcript `internal/exchange/testdata/lone_site` has the edges, and `lone_region` the region. `test_a_generation_that_is_held_is_no_good_news` has the dashboard.
The transcript `generations` had one hospital of two end a generation by itself, which is this bug. Two clinics now upload beside it. That is still under its 50% of the sites, so the rule about hospitals still decides.
