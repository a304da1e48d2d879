# OUT-3. With one node of three dead, a power cut of a second stops a running majority

State: a limit by default, where no rule can end it safely. One command now ends the wait, and a setting avoids it.

**How it showed.** Both remaining nodes had good disks and reached each other, but gave no receipt until the dead one was started. It is so every time, if the rollback markers are in memory. `status` says why.

**Cause.** Without its marker, a node cannot tell a power cut from the return of an old disk.

**Fix.** None keeps both promises. Say that A is dead, C has kept running, and B returns without its marker. In one world B only lost power. In another, A and B committed a receipt while C was cut off, and B's disk is from before it. B and C hold the same bytes in both, so to serve in the first is to lose a receipt in the second. At any moment the protocol can therefore allow only one of two things: that A and B commit without C, or that C and a rebooted B go on without A.

B and C could suspend A once it has been silent for a while, which is `logitx node remove` done automatically. That only moves the wait: if C then dies and A returns, A and B are a majority that must wait, and today they need not. Anything else, such as a counter in a TPM or a marker on another host, is a second device by another name. The remedies are a marker on a second device, the early removal of a dead node, and [an operator's word](../restored-disks.md): `logitx node vouch` for one start, or `trust_disk` for good. `init`, `restore` and an administrator's `doctor` say so beforehand (`TestTheSetUpAndDoctorWarnOfMarkersInMemory`).

**Test.** `TestARunningMajorityGoesOnAfterAPowerCutBesideADeadNode`, which is expected to fail. `TestVouchingEndsTheWaitForADeadNodeAfterAPowerCut` and `TestNodesThatTrustTheirDisksResumeWithoutADeadNode` pass.

**A wider case, which is fixed.** Three nodes that had all returned waited for as long as one link was down. A roll call now passes through the third node (`TestAllResumeAfterAPowerCutWhileALinkIsDown`).
