# REST-12. Pinning the same folder again after a restore locked the sites out

State: fixed.

**Found by** an independent check of restores.

**How it showed.** The extended manifest became the first pin. Every upload then got `wrong_exchange`, although the items were the same.

**Cause.** A site went on naming the first pin that it knew.

**Fix.** If the new pin is among [the manifests that its models have noted](../made-for.md), it names that. Opening a copy of the reference set that matches the pin does so too. A client of 0.2 still needs new credentials.

**Test.** `test_an_extended_manifest_may_become_the_first_pin`.
