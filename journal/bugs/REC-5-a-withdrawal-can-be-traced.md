# REC-5. A reader can tell which site was withdrawn

State: a limit.

**Found by** an independent check of clients' requests.

**How it showed.** A reader asked for the status of a listed receipt, and got `withdrawn` with the site's name.

**Cause.** A reader may ask about any receipt.

**Fix.** None is possible. Refusing that question would close nothing: each version lists exactly its receipts with their generations, so a site that leaves all its lists at once, within the bound, has been withdrawn. The page on security now says so.

**Test.** `TestListsDoNotShowWhichSiteWasWithdrawn` uses the lists alone, and is expected to fail.
