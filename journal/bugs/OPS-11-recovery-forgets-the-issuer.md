# OPS-11. With `--public-ca`, `admin recover` failed, or wrote a file that locked sites out

State: fixed.

**How it showed.** In an independent check of the operator's tools, the command did not trust the nodes. Where the system trusted their issuer, the new file named no authority, and nor did the sites' files that were made with it.

**Cause.** Only `admin.json` had the issuer.

**Fix.** The set-up directory keeps it as `public-ca.pem`. For a directory of an earlier release, the command takes what the old `admin.json` trusted, or the operator copies the issuer there. The nodes' and the authority's files were left alone, since earlier releases read those too.

**Test.** `TestAClusterWithTheOperatorsOwnCertificate`.
