# PAGE-3. A region turned dark when its first site came online

State: fixed.

**Found by** an independent check of the dashboard.

**How it showed.** With one of 12 clinics started, the other 11 were called silent.

**Cause.** The share in touch was of all sites.

**Fix.** It is of those that have started.

**Test.** `test_a_region_is_in_touch_once_its_first_site_has_started` and `TestARegionIsNotDarkForItsSitesThatHaveNotStarted`.
