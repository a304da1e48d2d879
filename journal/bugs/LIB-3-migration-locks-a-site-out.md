# LIB-3. The migration locked a site out of its spool if a class had been appended

State: fixed.

**Found by** an independent check of the Python library.

**How it showed.** A site of release 0.1 was enrolled after an append. After its upgrade, both releases refused the spool as another's.

**Cause.** Release 0.1 noted all the classes as the spool's owner, and 0.2 expected only the first ones. The check came after the conversion had been committed.

**Fix.** One list of classes may continue the other. The check is part of the conversion's transaction. A spool that 0.2 has converted opens too.

**Test.** `test_a_spool_opens_whose_owner_was_noted_with_an_appended_class` and `test_another_sites_spool_is_not_converted`.
