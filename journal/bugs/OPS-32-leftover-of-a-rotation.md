# OPS-32. An interrupted rotation spoilt all later ones

State: fixed.

**How it showed.** An independent check pressed Ctrl-C in `admin rotate`, and ran `admin recover`. Each later rotation failed. At level 1 it put the ended token back in force.

**Cause.** A rotation goes on with the token in `FILE.pending`, and nothing ever deleted that file.

**Fix.** A recovery deletes it. So does a rotation that is finally refused, if the token does not work either.

**Test.** `TestATokenThatAnInterruptedRotationLeftIsNotOfferedOnceItHasEnded`.
