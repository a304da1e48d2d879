# AGENT-211. A teacher that the audit had muted was not reported

State: fixed.

**Found by** an independent check.

**How it showed.** An approved model named a muted liar among its three teachers, and nothing was listed as wrong.

**Cause.** A mute by the audit made a class suspect only if it could have outvoted the others, while one withdrawal was enough.

**Fix.** Both count alike. A mute also brings the next round forward.

**Test.** `test_a_mute_of_one_teacher_in_three_is_wrong_until_the_next_approval`.

**Cost.** With approval on, the mute of any clinic asks for a new approval of classes that clinics have taught.
