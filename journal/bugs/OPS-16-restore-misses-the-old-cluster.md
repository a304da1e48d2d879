# OPS-16. With `--public-ca`, `create` did not notice that the old cluster was serving

State: fixed.

**How it showed.** In an independent check of the operator's tools, `create --backup` succeeded while two old nodes gave receipts.

**Cause.** It did not trust their certificates, and took the failed handshake for silence. A restore with a new authority had the same gap.

**Fix.** The question carries no secret, so it takes any certificate. The answer must be a node's.

**Test.** `TestAClusterWithTheOperatorsOwnCertificate`.
