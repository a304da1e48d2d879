# TEST-2. `make test` failed on a new machine

State: fixed.

**How it showed.** `test_every_upload_is_counted_exactly_once` failed with `LOGITX_SEED=3008208180`, while all four test clusters stood still for the same 61 s.

**Cause.** The Makefile installed 5 GB of PyTorch beside the timed Python tests. One of those killed a node and started it again after a fixed sleep.
The old process still held its lock, so the new one exited, and nothing started it again.

**Fix.** `make test` first installs and compiles everything, and runs `sync`. The Python tests and the demo wait for a killed node's process to end. The Go tests did so already.

**Test.** `test_make_test_installs_everything_before_it_starts_a_test` and `test_a_killed_process_has_let_go_of_its_lock`.
Three older tests now call `Cluster.kill` where they sent the signal themselves. Their faults, pauses and seeds are the same.
