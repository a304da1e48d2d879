# ADM-11. An append ignored a quota that was the present one

State: fixed.

**Found by** an independent check of the operator's commands.

**How it showed.** `exchange set --shards 4000 --site-quota Q` left a quota 40 times Q.

**Cause.** The rules skipped a quota that was equal to the present one, and then worked out the default for the new size.

**Fix.** From level 2 they compare it with the quota that the change would lead to. Below that, the command sees the other quota in the answer, and sets it again.

**Test.** `TestAQuotaThatComesWithAnAppendHoldsEvenIfItIsThePresentOne`.
