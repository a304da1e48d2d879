# REST-19. The rules took a score in a restored exchange with no validation set

State: fixed at level 2.

**Found by.** Random logs of commands.

**How it showed.** `Apply` panicked. No node proposes such a command, since the API refuses the request first.

**Cause.** A score that a restore gives back passed by the test for a validation set.

**Fix.** None is given back without a set.

**Test.** `TestNoScoreIsGivenBackWithoutAValidationSet`.
