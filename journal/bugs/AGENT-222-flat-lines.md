# AGENT-222. Flat lines got a score

State: fixed.

**Found by** an independent check.

**How it showed.** An ECG with no signal, whose leads had different levels, got flags.

**Cause.** The spread was taken over all leads together, and after padding.

**Fix.** An item is blank if each lead or channel is flat before it is fitted. A record's spread is also compared lead by lead.

**Test.** `test_flat_items_are_blank_whatever_their_levels_and_their_fitting`.

**Cost.** A record that is measured is read once more.
