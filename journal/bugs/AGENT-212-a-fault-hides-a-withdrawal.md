# AGENT-212. Any fault of the learner hid a teacher's withdrawal

State: fixed.

**Found by** an independent check.

**How it showed.** With one bad cell in the table, a withdrawn hospital's model stayed in use, and `status` named only the cell.

**Cause.** The complaint depended on one particular reason for not learning.

**Fix.** A round notes who it knew to be struck out. A suspect model is wrong whenever the last round that could replace it knew less than is known now.

**Test.** `test_no_other_fault_hides_a_withdrawn_teacher`.

**Cost.** `status` lists the withdrawal for as long as the next round takes.
