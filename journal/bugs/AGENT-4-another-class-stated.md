# AGENT-4. A model that states another class is uploaded under the old name

State: fixed.

**Found by** an independent check of the site agent.

**How it showed.** A vendor's next file stated pneumonia where the last had nodule. Its predictions were published as nodule.

**Cause.** Any name that the settings lacked passed for a spelling. So did another standard lead.

**Fix.** A stated name is refused if it is another class of the exchange, or if it is neither the settings' nor the last file's. Leads are compared as those of two records are.

**Cost.** A vendor who only respells a name stops the uploads until the site adds `stated_classes`. The message has the line.

**Test.** `test_a_file_that_states_another_class_or_another_name_than_the_last_is_refused` and `test_another_standard_lead_is_no_spelling`.
