# LIB-14. A gateway's own `application/problem+json` crashed the calls that work offline

State: fixed.

**Found by** an independent check of the Python library.

**How it showed.** `generation`, `labels` and `flush` raised `KeyError`.

**Cause.** That content type was taken as proof that a node spoke.

**Fix.** The body must also have a node's `reason` and `final`.

**Test.** `test_a_gateways_own_problem_is_taken_for_being_offline`.
