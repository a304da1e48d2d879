# CORE-7. A node ignored SIGUSR2 in its first moments

State: fixed.

**How it showed.** An independent check sent the signal a few milliseconds after the start. The node served on, in 7 starts of 14.

**Cause.** Go drops that signal until a program asks for it, and the node asked only once it had read its file.

**Fix.** A small package asks for it before nearly all others are initialized. About a millisecond remains in which Go's runtime has taken the signal over and none of our code can run, so the guide says to repeat the signal, as the unit does.

**Test.** `TestANodeStopsForARebootThatIsAnnouncedWhileItReadsItsFile`.
