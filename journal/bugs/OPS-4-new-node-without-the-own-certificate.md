# OPS-4. `node add` and `node replace` made nodes that no client trusted

State: fixed.

**How it showed.** Found by an independent tester of the operator's tools. A cluster had been set up with the operator's own certificate, and two nodes were replaced as the guide says.
`status` called it healthy, but when the third node was killed no client could use the other two.

**Cause.** The new files named that certificate only if the flags were repeated, and nothing said so.

**Fix.** If the other nodes' files name such a certificate and the credentials do not trust the cluster's authority, the commands refuse to go on without `--public-cert`, before they change anything.

An own certificate can still be wrong or expire, and the nodes judge each other by their peer ports. So `logitx status` now makes a handshake with each member, with no token.
It counts one whose certificate it refuses as lost, and does not call the cluster healthy (`TestStatusCountsANodeWhoseCertificateItRefusesAsLost`). Nobody else has attacked this part.

**Cost.** `logitx status` takes up to 1 s longer if a member's public port is silent. The dashboard, the metrics and `GET /v1/status` still give only the nodes' own view, as the guide says.

**Test.** `TestANodeIsNotAddedWithACertificateThatNoClientTrusts`.

**An independent attack** found that nothing was refused if the nodes' files were not kept in the directory, or if `--public-cert` was given in a cluster whose clients trust only the authority.
Both are now refused. The first is in the test above, and the second in `TestANodeIsNotAddedWithAnOwnCertificateIfClientsTrustOnlyTheAuthority`.

**A slow link.** An independent tester found that `status` missed a refused certificate at a round trip of 0.6 s, since its look at the certificates had only one second.
That look now also gets the time that the first answer took. The last part of `TestStatusCountsANodeWhoseCertificateItRefusesAsLost` fails without that.

**Tried on the real system.** An independent tester saw `add` and `replace` refused without the flag, and the cluster survive a kill with it. Two other ways to make a node that clients distrust were then mended. A later tester never saw `status --wait` fail or hang for a sound cluster.

A last tester saw a refused certificate reported at a round trip of 0.6 s, and a sound cluster pass at that delay.
