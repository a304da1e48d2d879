# SITE-140. A clock that was put back hid a long wait, or stopped the training

State: fixed.

**Found by** an independent check of sites.

**How it showed.** After five days offline, `status` said that the coordinator had answered 0 seconds ago, and exited with 0. With a clock in 1970, a training command's site stopped with an error about ZIP files.

**Cause.** A last contact in the future counted as recent. And one member of a kept model's archive was given the present time, which that format cannot hold before 1980.

**Fix.** `status` reports an offline site whose last contact is over an hour ahead. That member has a fixed time.

**Test.** `test_status_fails_for_an_offline_site_whose_clock_was_put_back` and `test_a_command_trains_while_the_clock_says_1970`.
