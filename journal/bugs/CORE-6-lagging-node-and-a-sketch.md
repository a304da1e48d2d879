# CORE-6. A lagging node finally refused a sketch after an append

State: fixed.

**Found by** an independent check of the core.

**How it showed.** A node that had been paused gave a final 400 for a sketch that another node had answered. Its counts of support lacked the new class.

**Cause.** Both routes took the exchange's shape before their barrier.

**Fix.** They take it after.

**Test.** `TestANodeThatLagsBehindAnAppendAnswersWithTheNewClass`.
