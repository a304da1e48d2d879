# FILE-70. A marker made the agent drop a sound DICOM window

State: fixed.

**Found by** an independent check of the fixes for clinics' files.

**How it showed.** Images of 14 bits with a right window, black pixels and a white marker were refused. With `bits = 14` the window was dropped in silence.

**Cause.** The fix of FILE-42 took a window to change nothing if the span of the greys was that of the values, which holds for any once those run from black to white.

**Fix.** The pixels are compared. A window that stretches the values threefold is also kept for a dark image.

**Test.** `test_a_sound_window_is_used_beside_a_marker`.
