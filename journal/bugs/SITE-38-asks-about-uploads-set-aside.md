# SITE-38. An agent whose uploads are set aside asks about them twice a second

State: fixed.

**How it showed.** A withdrawn site with an upload in its spool sent a lookup, and wrote to its disk, every half second for as long as it rested. It came with the fix of KNOWN-C4, and was never released.

**Cause.** The agent takes in answers by `flush`, which now has such uploads looked up again at each call.

**Fix.** While all that is pending is set aside, the agent has it looked up once, at the end of each turn, and waits for that answer.

**Test.** `test_uploads_that_are_set_aside_are_asked_about_once_a_turn`, in python/tests/test_agent_status.py.

**An independent check** showed that one waiting upload beside them brought the questions back. The agent now asks only at the end of a turn, whatever else is pending (`test_uploads_that_are_set_aside_are_not_asked_about_twice_a_second_beside_one_that_waits`). While the site is offline, or until its next turn, `status` counts uploads that are set aside as waiting, and may not say why they wait.

**Attack.** An independent check also watched a withdrawn site with three uploads set aside for 15 s, while its training command hung in the middle of a turn. It sent no request and changed no file of its spool.
