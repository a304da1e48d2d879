# L-27. Three readers can take all of a node's exports

State: open.

**Found by** a reading of the page on security.

**How it showed.** While three readers have an export each, the operator's is refused. Nor are a participant's requests and bytes limited.

**Cause.** A node has three places for exports, and keeps none for the operator. Tokens have no budgets.

**Fix.** None was tried.

**Test.** `TestReadersLeaveTheOperatorAPlaceForAnExport` is expected to fail. Requests and bytes have no test.
