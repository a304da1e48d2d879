# L-34. An expected failure was rejected when parallel subtests spoke at once

State: fixed.

**How it showed.** CI failed in `TestOnlyTheExpectedFailureIsAccepted`. An independent check saw that in 8 runs of 300.

**Cause.** Go prints each line of a test's message by itself. When another subtest spoke between two lines, `parse` dropped the rest of the message, and the symptom with it.

**Fix.** An indented line belongs to the last message of the test that is speaking.

**Test.** `TestMessagesOfParallelTestsKeepTheirLines` has the interleaved output as a constant.

The first fix failed by chance in CI too: it took a deeply indented verdict for a line of the last speaker's message. A verdict now ends that test's turn (`TestAnIndentedVerdictIsNoPartOfTheLastMessage`).
