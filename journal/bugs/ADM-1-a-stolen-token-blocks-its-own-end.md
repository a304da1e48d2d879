# ADM-1. Whoever held an administrator's token could keep it from being ended

State: fixed.

**How it showed.** In an independent check of the operator's commands, a loop of commands about the stolen token made `admin recover` and `user revoke` time out. A loop of real rotations made `admin recover` fail at once, in 90 tries of 90.

**Cause.** A command is refused if another about the same thing was decided during its round trip, and the holder is nearer than the operator. So is it if 2,048 others were. A recovery also named the serial of the token that it was to end.

**Fix.** After three refusals a command insists, and if it ends a token, nothing overtakes it for the next 10 s. That needs no level. From level 2 a recovery names no serial. Below it, the node proposes the recovery for the next eight serials as well, under one request number.
A thief can also add administrators who bring each other back. `admin recover --revoke-admins` ends them all in one entry, and needs level 2. [The design](../commands-that-insist.md) has the options.

**Cost.** A command that insists, and whose sender is killed while it is on its way, can still end a token that is issued within 10 s. There is a new header, and a new number in the refusal.

**Test.** `TestATokenEndsAlthoughItsHolderOvertakesEveryTry` has the thief act before each try, for sites, users and the built-in administrator. Also `TestOnlyARecentCommandThatEndsATokenMayInsist` and `TestARotationDoesNotEndARecoveryThatIsUnderWay`.
