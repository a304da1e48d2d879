# The new tests on the old code

**The problem.** A fix's test should fail without the fix. Many tests were written beside new names, so they do not even build at 16fe8aef, and that shows nothing.

**The method.** We laid the tests of e5761b12 over 16fe8aef, and dropped each Go declaration that did not compile, until the rest did. Python's missing imports became stubs that raise. Then we ran the tests that each bug's file names, and read why they failed.
Where that left a bug with no test, we took the test as it was first committed, or ported it by hand. A port only renamed level 2 to level 1, dropped a check of a new function, or fitted a fake to the old interface.

| bugs | result |
| --- | --- |
| Appends, hangs and the suite: DATA-1 to 3, 5 to 7 and 9, CORE-2 to 4, 6 and 7, LOG-1, LOG-2, ADM-9, L-34 to 36, L-38 | Each has a test that failed there. Those of DATA-2, DATA-3, DATA-9, CORE-3, CORE-4, CORE-6 and LOG-2 were ported. For L-36 it is the test of hedges, since the timed one passes there too, with less slack. |
| The client: LIB-1 to 16, LEAD-1, 3, 10, 12, 14, 15 and 17, FILE-1 | Each has a test that failed there. That of LIB-3 was ported, and only its case of a converted spool runs. |
| Restores and access | About half failed there. The others test the rules of level 2 or new functions, and do not build. |
| The agent | The tests of dates, limits and `status` failed there. Those of holds and rollbacks need the new records, and so fail for no reason that counts. |
| Files | Those of images, ECGs and tables failed there. Those of FILE-12, AGENT-10, L-13 and L-47 do not build. |

The tests that cannot run there rest on the scripts with which independent checks first showed each bug. Those use only the programs, and showed their bugs at 16fe8aef.
