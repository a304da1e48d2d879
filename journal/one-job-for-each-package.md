# One job for each package

`exchange` should decide receipts and versions, and `node` should take uploads and serve requests. Both had also come to hold the
sentences that people read. The command's client held an uploader that no command used. These parts now have their own packages,
with no change in behaviour, formats or hashes. The fixtures of `test/compat` pin the formats and the hashes.

| package | lines before | lines after | methods of its main type, before and after |
|---|---|---|---|
| `internal/exchange` | 14,902 | 14,131 | `Exchange`: 449, 429. `State`: 185, 185 |
| `internal/exchange/wording` | | 540 | |
| `internal/exchange/prediction` | | 315 | |
| `internal/node` | 6,875 | 6,082 | `Node`: 199, 197 |
| `internal/node/status` | | 810 | |
| `internal/cli/client` | 4,163 | 2,280 | `Client`: 86, 86 |
| `test/lab/uploader` | | 1,925 | |

The counts leave out tests.

## What it cost

A package boundary needs exported names. `Exchange` has 105 exported methods where it had 95, because `wording` reads scores,
predictions and mutes. `Client` has 71 where it had 65, because the uploader shares its view of which nodes are slow or failing.
In return, the compiler now keeps a rule from depending on the wording of a warning, which a release may change without a new level.

`wording` lies above the rules, so the tests inside `exchange` cannot import it. Those that flip bits in memory need both its answers and the
private fields, and get its functions through `Words` in `export_test.go`.

`exchange.AUROC` remains as an alias, because the script that makes the fixtures is compiled in earlier releases too.

## What stays in `exchange`

- **Accounts.** Ending a token changes the index of tokens, the rows of ended tokens, the audit log and the checksums, and can revoke a site in any exchange.
- **Restores.** A merge repeats nearly every act of an operator. Its type, `merge`, already holds the whole state, and needs it.
- **Scores, weights and the audit.** They decide the weights in a receipt, and share the sites' rows and checksums with the upload.

A type for one of these would hold a pointer to the whole state. That would lower the count of methods and hide nothing.
To separate them, their rows would first need checksums and lists of changes of their own.
