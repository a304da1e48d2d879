# KNOWN-C9. A withdrawal makes a version that was just read impossible to recompute

State: fixed.

**How it showed.** A version was read, a site that it lists was withdrawn, and that upload's content was `too_old` at once. An operator who withdrew a liar
thus destroyed the evidence for the versions that students had trained on.

**Cause.** A withdrawal always released the site's content, since that is how room is made on full disks.

**Fix.** The content now lasts for the window, like that of any ended receipt. `site withdraw --erase` releases it at once, also for a site that is withdrawn already,
and the guides ask for that where room or privacy is the aim. An erasure and a recomputation exclude each other, so the promise names that exception.

**Cost.** A plain withdrawal frees no space until the window has passed. An amendment has a new field, `erase`, in the API and in the ledger's command.

**Test.** `TestAVersionThatWasJustReadCanBeRecomputedAfterAWithdrawal`, and the black-box probe of withdrawals, which now checks both kinds.
The tests that relied on the release now ask for it, and check what they did before: `quota_test.go` and `withdrawal_test.go` in `cmd/logitx`, `wedged_test.go` in `copies`,
`setWithdrawn` in `node`, `agreement_test.go` in `machine`, and `twin_test.go`, `version_test.go` and the transcript `withdrawal-frees-space` in `exchange`. So do the two load generators and the drills in `greed.py`.

**An independent attack** found only that no random test made a plain withdrawal. The machine's random script now makes both kinds; torture still always erases.
