# AGENT-76. Shedding data made earlier models useless

State: fixed.

**Found by** an independent check of the fixes for sites.

**How it showed.** A site renewed its cases during a training, and no model before the last could be put back. With `written.json` damaged, the earlier weights were shed too.

**Cause.** The fix of AGENT-91 trusted that list, and demanded every file on it.

**Fix.** That fix has been taken back.

**Cost.** Each copy has the data.

**Test.** `test_shedding_data_costs_no_earlier_model`.
