# CORE-7. A node ignored SIGUSR2 in its first moments

State: open.

**How it showed.** An independent check sent the signal a few milliseconds after the start. The node served on, in 7 starts of 14.

**Cause.** Go drops that signal until a program asks for it, and the node asked only once it had read its file.

**Fix.** A small package asks for it before nearly all others are initialized. That narrows the gap from up to 40 ms to about 2 ms. In those, Go's runtime has taken the signal over and none of our code can run; only an entry point in assembly could. The check still hits them in 3 runs of 4, so the guide says to repeat the signal, as the unit does.

**Test.** `TestANodeStopsForARebootThatIsAnnouncedWhileItReadsItsFile` has the part that is fixed. `TestANodeStopsForARebootThatIsAnnouncedBeforeItsOwnCodeRuns` is expected to fail.
