# OPS-4. `node add` and `node replace` made nodes that no client trusted

State: fixed.

**How it showed.** Found by an independent tester of the operator's tools. A cluster had been set up with the operator's own certificate, and two nodes were replaced as the guide says.
`status` called it healthy, but when the third node was killed no client could use the other two.

**Cause.** The new files named that certificate only if the flags were repeated, and nothing said so.

**Fix.** If the other nodes' files name such a certificate and the credentials do not trust the cluster's authority, the commands refuse to go on without `--public-cert`, before they change anything.

**Cost.** None. `status` still judges the nodes by their peer ports, so it does not see an own certificate that is wrong or has expired. The guide now says so, and points to `logitx doctor`.

**Test.** `TestANodeIsNotAddedWithACertificateThatNoClientTrusts`.

**An independent attack** found that nothing was refused if the nodes' files were not kept in the directory, or if `--public-cert` was given in a cluster whose clients trust only the authority.
Both are now refused. The first is in the test above, and the second in `TestANodeIsNotAddedWithAnOwnCertificateIfClientsTrustOnlyTheAuthority`.
