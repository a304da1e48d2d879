# KNOWN-C4. An upload that was finally refused could later be listed

State: fixed.

**How it showed.** An upload was finally refused as `withdrawn`, as `fixed_model`, or as `malformed` for a revision that leapt too far. After a readmission, a change of the setting or a climb, a copy of it got a receipt.

**Cause.** Those three refusals depend on things that can change, and were marked final.

**Fix.** They are not final, and the leap has a reason of its own, `leap`. They are judged after `stale` and `superseded`, so that a wait ends in a refusal that holds.
The Python client keeps such uploads pending but set aside, logs why, asks about one of each model once a minute and at each `flush`, and raises `SetAsideError` from `flush` when nothing else is left.
The Go uploader hands such an upload back to its caller with the refusal, warns, and goes on with the others. Both checkers know the new form and order, and still require that nothing refused as `withdrawn` is listed unless the withdrawal was undone.
An independent check found that an upload which had been replaced in the spool was told `not_received` while its successor was set aside. It now waits with that successor.

**Cost.** The protocol has changed: `final` for two reasons, a new reason, and the order of the rules. `flush` no longer returns a `Refusal` for these. What a site submits while it is withdrawn counts if it is admitted again before that is stale. The spool has a new column.

**Test.** `TestAnUploadThatWasFinallyRefusedIsNeverAccepted`, `TestAnUploadThatIsSetAsideHoldsUpNoOther`, python/tests/test_set_aside.py, and for the agent `test_uploads_that_are_set_aside_are_told_of_and_count_later`.
These older tests expected the old answers, and now require the new ones: `test_a_withdrawn_site_is_told_and_can_try_again`, the agent's test of a fixed model, `test_positives_cap_and_withdrawal`,
`TestEnrolment`, whose helper now also stops at a refusal that sets aside, the order of rules in the exchange's twin and in the checker's model, the transcript `revisions`, and the black-box probe of the last revision.

`make planted-bugs` then showed that `TestALaggingNodeDoesNotRefuseWhatAnotherHasReceipted` had stopped catching its bug, because it sent again after a refusal that is no longer final.
It now takes a refusal that sets an upload aside for the answer, as it did before this fix.
