# AGENT-327. A framed film got flags though a third of it was missing

State: narrowed.

**Found by** an independent check.

**How it showed.** Copies of a film with a black frame, which had stopped in its side margin, got flags and no note.

**Cause.** The upper border was taken off the band of zeros before that was compared with a quarter.

**Fix.** It is not taken off if the field is off centre and a multiple of 4,096 bytes lies in the margin where the zeros begin. The known issues state what remains, which includes tiled TIFF.

**Test.** `test_a_copy_of_a_framed_film_that_lacks_a_quarter_is_refused_or_in_doubt`.

**Cost.** Some whole films whose lower border is a quarter or more, and wider than the upper, are now in doubt.
