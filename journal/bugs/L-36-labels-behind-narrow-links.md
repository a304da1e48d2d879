# L-36. Labels behind narrow links took 16 to 20 s of the test's 20

State: fixed.

**How it showed.** CI failed once in `TestLabelsCanBeReadWhileEveryLinkIsNarrowAndOneNodeRepairs`, at 20.2 s.

**Cause and fix.** The Go client's hedged reads and the swinging limit on background traffic wasted the links. [STALL-3](STALL-3-reads-on-a-narrow-link.md) has the trace, and this is its second fix. The test is unchanged.

**Test.** That test, with `hedges_test.go` in `internal/cli/client` and `budget_test.go` in `internal/ledger/health`.
