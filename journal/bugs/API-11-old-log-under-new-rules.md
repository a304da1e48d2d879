# API-11. A log of commit 122d618 is replayed under other rules

State: fixed.

**How it showed.** Found by an independent tester of the fixes. An exchange with a window beyond its horizon was created at 122d618, and all nodes were restarted on the new code.
The replay refused the creation, so the exchange and its receipts were gone, and every node said that it was sound. In a rolling upgrade the first node stopped as diverged.

**Cause.** The fixes of API-1, API-2, API-4, API-6 and API-9 change how entries are applied, and the log and the peers' protocol had kept their numbers.

**Fix.** The log has format 6, the state, and so a backup, has format 8, and the protocol is `logitx-4`. A node refuses the older data before it changes anything, and does not talk to older nodes.

**Cost.** A cluster of 122d618 must be set up anew, and its backups are refused too.

**Test.** The tester's script, which starts the new code on the old data. The refusal of another format has its tests already.

**Tried on the real system.** An independent tester saw each release refuse the other's data and backup with no file changed, and the right binary start again.
