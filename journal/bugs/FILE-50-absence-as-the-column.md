# FILE-50. The column `TB-` was read as the class tb

State: fixed.

**How it showed.** An independent check of files gave validation labels headed `TB-` and `TB+`. A sound hospital was then called flipped.

**Cause.** Headings are matched without their punctuation.

**Fix.** A dash at either end, or a leading `!`, must be in the class's name too.

**Test.** `TestAFindingsAbsenceIsNotItsColumn`.
