# REST-18. An override with a list of level 1 revived the administrator's replaced token

State: fixed.

**Found by.** An independent check of the fixes to restores.

**How it showed.** The survivor had missed `admin rotate`, and a user made the override. The old token worked, although the plan said that the revocations stay in force.

**Cause.** A list from below level 2 says nothing of the built-in administrator's token.

**Fix.** With such a list, that token ends unless it is the caller's own, and the plan says so. At level 2 the rules also keep a rotation from the end of the survivor's log.

**Cost and limits.** The operator must then run `admin recover`.

**Test.** `TestAnOverrideWithAListOfLevel1EndsATokenThatNobodyHasShown` and `TestAnOverrideWhoseLogIsPastTheListKeepsTheLaterActs`.
