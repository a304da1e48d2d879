# SITE-33. The Python client trusts authorities that were named for other programs

State: fixed.

**How it showed.** It was found by reading. The security guide says that a site trusts only the authority in its credentials. The client also trusted `SSL_CERT_FILE` and `REQUESTS_CA_BUNDLE`, which often name every public authority, so anyone with a public certificate for a node's name could have had the token.

**Cause.** Those variables were read for the convenience of sites whose proxy inspects TLS.

**Fix.** Only `ca_bundle=` and `LOGITX_CA_BUNDLE` add authorities, and the guide says so.

**Cost.** A site behind such a proxy must set `LOGITX_CA_BUNDLE`. Until then it gets an error that says so, and its spool waits.

**Test.** `test_authorities_that_are_named_for_other_programs_are_not_trusted`, in python/tests/test_network.py.

**An independent check** read the fix, and found nothing.

**Attack.** An independent check ran `check` and `run --once` behind a proxy that inspects TLS, whose authority was in `SSL_CERT_DIR`, `CURL_CA_BUNDLE` and the two other variables at once. Both refused the certificate and the proxy saw no request, until `LOGITX_CA_BUNDLE` named the authority.
