# RULE-20. Four promises of the list hold only in changed forms

State: closed. Each rule was replaced on purpose, and none can be restored without undoing the fix of a worse bug.

**How it showed.** [The fifth independent check](../fifth-check.md#promises-that-the-fixes-have-changed) found that rows A3, A13, OP13 and D23 of [the list](../promise-list.md) are no longer true as they were first meant.

**Cause.**

- **A3, the order of the rules.** `leap`, `withdrawn` and `fixed_model` came before `stale` and `superseded`, and now come after them. Since [KNOWN-C4](KNOWN-C4-final-refusals-that-lift.md) those three are not final, so a client keeps the upload.
  In the old order it would never hear anything else, and would keep for ever an upload that can no longer count. Only the reason differs, and only for an upload that two rules refuse.
- **A13 and OP13, a withdrawal releases the site's content and space at once.** Promise 2 says that a version which lists that content can be recomputed, for which the content must be kept ([KNOWN-C9](KNOWN-C9-withdrawal-erases.md)).
  No withdrawal can do both. A plain one keeps the content for the window, and one with `--erase` does all that these rows say.
- **D23, what ends a generation.** The row says that one ends *only* when enough sites have uploaded, and that still holds. The guide also said that 5% of the sites, or half of the hospitals, always suffice.
  One site of twenty is 5%, and is the very case of [LIAR-6](LIAR-6-one-site-ages-out-the-rest.md). Letting the generation end while the others' uploads stay would break promise 2, by which no version lists an upload past the bound.

**Fix.** There is none, for those reasons. The guides describe what the system does now.

**Test.** Three tests required the first forms, and were expected to fail. They were deleted after [an independent reading](../changed-tests.md#rules-that-were-replaced-on-purpose).
`internal/exchange/replaced_rules_test.go` holds the system to today's rules in the same three situations.
