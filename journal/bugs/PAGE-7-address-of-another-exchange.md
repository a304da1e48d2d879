# PAGE-7. The address could name another exchange than the page showed

State: fixed.

**Found by** an independent check of the dashboard.

**How it showed.** After Back, a shared link opened the wrong one. An unknown exchange was replaced with no word.

**Cause.** The page went by its menu, and by the address only at first.

**Fix.** It goes by the address, and says so if there is no such exchange. An address that names none is given the one that is shown.

**Test.** `test_an_address_that_named_no_exchange_gets_the_one_that_is_shown` and `test_the_address_names_the_exchange_that_is_shown`.
