# SEC-12. Two overrides that have each removed the other both serve

State: open.

**How it showed.** An independent check found it by reading. The operator overrides at one node and removes the rest, and later does the same at another node while the first is down. Once both run, both answer.

**Cause.** Neither has the other among its members, so neither ever calls the other.

**Fix.** None has been tried. A node could go on calling the addresses of those that it removed after an override, but a removed machine's word must not be able to stop it (SEC-5).

**Test.** `TestOfTwoOverridesThatHaveRemovedEachOtherOnlyOneServes`, which is expected to fail.
