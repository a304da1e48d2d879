# REC-13. `wrong_exchange` disagreed with lookups, with receipts and with itself

State: fixed at level 2.

**Found by** an independent check of clients' requests.

**How it showed.** A retry that had a receipt was finally refused for its `Logitx-Classes`. An upload that named a manifest was finally refused while there was no pin, and got a receipt after it.

**Cause.** The header was checked before the rules, and not for lookups. The other refusal was final although a pin ends it.

**Fix.** The header, which no release had, is gone: see [the design](../made-for.md). Its successor only puts a request off. From level 2 a missing pin sets an upload aside.

**Test.** `TestAnUploadThatWasComparedWithAnotherIncarnationIsPutOff` and `TestAnUploadThatNamesAManifestWaitsForAPin`.
