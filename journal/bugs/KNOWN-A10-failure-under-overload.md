# KNOWN-A10. Under overload, the loss of a node can make a site wait over 3 s

State: open.

**How it showed.** Gaps of 3.2 to 6 s were seen with 634 sites. With 20,000 sites near the capacity of fifteen machines, [abandoned work](abandoned-work.md) saw up to 56 s.

**Cause.** The first has not been traced. In the second, sites that wait dial again, and their handshakes take up to 40% of the nodes' processor time.

**Fix.** None has been tried.

**Test.** `TestOpenStallOfAFailureUnderOverload` stages the first, and may fail, but passed its one run by hand. The second needs many machines, and has no test.
