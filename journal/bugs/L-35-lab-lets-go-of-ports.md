# L-35. A restored test cluster found its port taken

State: fixed.

**How it showed.** CI failed once in `test_lost_and_waiting_uploads_count_after_each_restore`.

**Cause.** `logitx dev` reserves its ports only while it runs, and a restore ends it. The same gap was in the Go tests that resume `dev`.
`Cluster.replace` and the crosscheck's drills closed their ports before a node bound them.

**Fix.** A test keeps a second name for each of `dev`'s ports, from before `dev` ends, and `local.Addresses` avoids those too. Taking over the first name would have left a gap.
Ports that a test chooses stay bound to a socket that does not listen, as they already did in `test/lab/cluster`.

**Test.** `TestAKeptAddressIsNotReservedAgain`, `test_the_ports_stay_reserved_after_a_restore_and_a_replacement`.
