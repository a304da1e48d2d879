# ADM-6. The dashboard called a site working whose uploads were all refused

State: fixed.

**Found by** an independent check of the operator's commands.

**How it showed.** A site that got only `wrong_exchange` had no problem on the page. A new exchange's site also showed the contacts of a deleted one's.

**Cause.** That reason was not among the lasting refusals, and contacts were kept by the exchange's name.

**Fix.** It is listed now, and an exchange that follows a deleted one has a key of its own.

**Test.** `TestEveryRefusalOfAnUploadThatLastsIsAProblem` and `TestAnExchangeInheritsNoContactsFromADeletedOne`.
