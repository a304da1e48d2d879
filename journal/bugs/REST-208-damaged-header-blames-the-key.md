# REST-208. Damage at the start of a full backup stopped the replay

State: fixed.

**How it showed.** An independent check turned one bit in the header. The replay blamed the key, although the chain before was whole. It also found that a key file with a byte order mark, a trailing space or in UTF-16 was refused, and that the job retried for ever with a post-quantum key beside a classic one.

**Cause.** Every failure of the header counted as a wrong key. Key files were parsed byte for byte, and keys were first tried together on a batch.

**Fix.** A header that does not parse is damage. So is one that the key does not match, if the key opens the chain's batches. Key files are decoded and trimmed, and the keys are tried together when the flags are read.

**Test.** `TestDamageToTheStartOfAnEncryptedFullBackupIsNotBlamedOnTheKey`, `TestAKeyIsReadAsEditorsAndVaultsSaveIt`, `TestKeysThatCannotShareAFileAreRefusedAtOnce`

**Cost.** None.
