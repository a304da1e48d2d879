# CORE-2. One torn log held up three intact nodes of five

State: fixed.

**How it showed.** In an independent check, four nodes with `trust_disk` came back from a power cut, and the last leader's log was torn. No receipt came until that node was stopped too.

**Cause.** The roll call let nobody vote for a log shorter than the longest of any voter that answered. That voter could not end its own roll call, so it never stood. The same happened to three vouched nodes beside one that had no vouch.

**Fix.** An answer says whether its node is stranded in that way. A node whose own disk is trusted and not torn leaves out such a voter's uncommitted entries, if the other voters that answer are a majority. It still counts that voter's term and committed entries, as it does for a silent one.

**Cost.** A report has one more field, which earlier releases ignore.

**Test.** `TestAVoterThatCannotStandHoldsUpNoMajorityOfTrustedDisks`, in the simulation, for both cases.
