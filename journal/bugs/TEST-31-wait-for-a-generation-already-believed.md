# TEST-31. A test waited for a generation that its site already believed in

State: fixed. Found by running the 73 tests that have short generations against nodes whose clock steps only every 0.6 s. The others passed.

**How it showed.** `test_an_upload_that_is_on_its_way_is_not_denied_when_a_restore_puts_the_generation_back` got `no_version`.

**Cause.** Its proxy tells the site of generation 2, and the test later asked that site whether generation 2 had begun. So it did not wait, and its delayed upload raced the next step of the clock.

**Fix.** The test asks a reader. It then passed ten times in ten against those nodes.
