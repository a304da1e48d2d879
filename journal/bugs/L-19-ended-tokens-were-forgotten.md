# L-19. Only the last 2,000 ended tokens were remembered

State: fixed at level 2.

**Found by.** A reading of the known issues.

**How it showed.** After 2,000 rotations, a user's first token could be put in force again.

**Cause.** They were kept in a part of the state that every check hashes, so their number was bounded.

**Fix.** Each has a row of its own, and only the sum of those rows is hashed.

**Cost and limits.** Each ended token takes a small row for ever, and a line in every list of revocations.

**Test.** `TestTheFirstOfManyReplacedTokensStaysEnded`.
