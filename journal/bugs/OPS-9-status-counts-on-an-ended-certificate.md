# OPS-9. `status` counts on a member whose certificate the command refuses as ended

State: fixed.

**How it showed.** Found by a reading. The survivor of an override that had been removed before is a member, and clients that know of the removal refuse it until it has its new file. `status` counted it among the nodes that can be used.

**Cause.** Its look at the certificates (OPS-4) noticed only those that fail to verify.

**Fix.** It also notices one that has ended, and counts that node as lost.

**Cost.** None.

**Test.** `TestAMemberThatShowsAnEndedCertificateIsDistrusted`.

**Tried on the real system.** An independent tester saw a replaced machine at a member's address counted as lost, and no false alarm during a removal or a replacement.
