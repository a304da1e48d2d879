# CORE-7. A node ignored SIGUSR2 in its first moments

State: fixed.

**How it showed.** An independent check sent the signal a few milliseconds after the start. The node served on, in 7 starts of 14.

**Cause.** Go drops that signal until a program asks for it, and the node asked only once it had read its file.

**Fix.** A small package asks for it before nearly all others are initialized. That narrowed the gap from up to 40 ms to about 2 ms, in which Go's runtime has taken the signal over and no Go code of ours can run. The check still hit those in 3 runs of 4.
So the program now begins with one system call in Go's assembly, which blocks the signal. The runtime keeps the mask that it is started with, and `signal.Notify` lifts it, so the kernel holds the signal until then. A plain `go build` lacks the linker's flag, and keeps the 2 ms.

**Test.** `TestANodeStopsForARebootThatIsAnnouncedWhileItReadsItsFile` and `TestANodeStopsForARebootThatIsAnnouncedBeforeItsOwnCodeRuns`. The entry for arm64 was run by hand, under qemu.
