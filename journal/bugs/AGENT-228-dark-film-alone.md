# AGENT-228. A dark film was refused unless a bright one lay beside it

State: fixed.

**Found by** an independent check.

**How it showed.** The learner read the same file.

**Cause.** In `predict`, a file had no neighbours but those of its folder.

**Fix.** The model states what its cases showed of their depth, and those count as neighbours. The film is then in doubt until `bits` is set.

**Test.** `test_an_image_that_can_be_read_in_two_ways_has_no_flag_until_bits_is_set`.

**Cost.** A model of release 0.4 states nothing, so it refuses such a film until `bits` is set.
