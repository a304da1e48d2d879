# OPS-12. After a half-done renewal, `status` promised reboots that no node would survive

State: fixed.

**How it showed.** In an independent check of the operator's tools, a certificate was replaced without its key. `status --check` passed, and every node then failed to start.

**Cause.** A running node keeps its old certificate, and only logged the error.

**Fix.** Each second, a node loads its file and both certificates as a start would. A failure is a problem in `status`, and the node is not relied on.

**Test.** `TestAClusterWithTheOperatorsOwnCertificate`.
