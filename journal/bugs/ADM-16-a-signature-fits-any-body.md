# ADM-16. The authority's signature for one change of nodes fitted any other of that node

State: fixed at level 2.

**How it showed.** In an independent check of the operator's commands, a proxy that inspects TLS saw one `node add`, and sent its signature again with other addresses. The cluster moved the node there. It was also known as L-41.

**Cause.** The signature covered the method, the path and the token, but not the query, the body or the point.

**Fix.** `Logitx-Signature` covers all of those, and the request's number. A copy of the whole request is a repeat, or is overtaken. An override has no ledger to order it, so it names its node's own point, and a copy is refused once that has moved.

**Cost.** Level 2 refuses a change of nodes from the command of release 0.2. Until then the older signature is still accepted, as nodes of 0.2 accept it anyway. A confirmed override takes one more round trip.

**Test.** `TestTheAuthoritysSignatureFitsNoOtherRequest`.
