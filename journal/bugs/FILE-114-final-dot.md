# FILE-114. A host's final dot locked Python out

State: fixed.

**Found by** an independent check of ordinary files and surroundings.

**How it showed.** `doctor` passed, and the client got no receipt.

**Cause.** TLS forbids the dot in a server's name. Go's client drops it, and Python's did not.

**Fix.** `init` and `node add` drop it, so no certificate has it. Python drops it from any server's name. A cluster that was set up with the dot needs new certificates.

**Test.** `test_a_hosts_final_dot_is_no_part_of_its_certificate`, and a row in `parse_test.go`.
