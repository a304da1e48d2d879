# REST-21. The sender could name an outdated pin just after a restore

State: fixed.

**Found by.** A test that failed once in six runs.

**How it showed.** An extended manifest had become the first pin. The site's uploads for it got a final `wrong_exchange`.

**Cause.** The program's thread published the new description before the spool had changed its models' pins. The sender took the spool to be up to date.

**Fix.** The sender knows only the description that the spool has taken in.

**Test.** `test_the_sender_names_no_pin_that_the_spool_is_about_to_change` forces that order.
