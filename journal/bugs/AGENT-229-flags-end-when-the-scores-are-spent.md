# AGENT-229. All flags ended while the hospitals were away

State: fixed.

**Found by** an independent check.

**How it showed.** The generation did not end, so a clinic's fourth model could not be scored. It came into use with no flags.

**Cause.** That of [AGENT-213](AGENT-213-flags-end-in-silence.md).

**Fix.** The same gate. The allowance of three scores stays, since it limits what leaks of the validation labels.

**Test.** `test_a_model_keeps_its_place_until_the_next_has_flags`.

**Cost.** The model stays as it is until the generation ends.
