# FILE-11. `site import` guessed an empty region, and took the province Nan for none (also ADM-10 and ADM-15)

State: fixed.

**How it showed.** Two independent checks imported tables whose regions were all empty, or were `Nan`. The clinics became regions of their own, or went to `--region`.

**Cause.** Gaps were refused only beside a filled cell of the same table. The words for no value were compared without case.

**Fix.** A gap is refused unless neither the table has the column nor any enrolled site a region. `NaN`, `nan` and `NA` must be spelt as programs spell them, and are a region if an enrolled site has it. The plan prints each cell that it took for another.

**Test.** `TestNoRegionIsGuessedOrTakenForAGap`. Two cases of `TestColumnsMayBeLeftOutWhenNothingElseCouldBeThem` wanted the guess, against the command's help, and have moved there with the opposite verdict.
