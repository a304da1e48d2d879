# FILE-109. `init` crashed for a user with no name

State: fixed.

**Found by** an independent check of ordinary files and surroundings.

**How it showed.** There was a traceback, and a repeat was refused.

**Cause.** `getpass.getuser` raises for such a user.

**Fix.** The unit names the user's number. Any failure removes the unfinished settings.

**Test.** `test_a_user_with_no_name_goes_by_its_number`.
