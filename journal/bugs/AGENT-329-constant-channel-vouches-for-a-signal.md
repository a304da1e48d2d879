# AGENT-329. A constant channel let a renamed ECG be scored on the next patient's signal

State: fixed.

**Found by** an independent check.

**How it showed.** A renamed header got the next patient's probabilities, with flags, on a machine with an idle channel.

**Cause.** A record was refused only if every checksum was wrong, and that of a constant channel is the same for everybody.

**Fix.** One wrong checksum now refuses a renamed record. For any other record, constant channels are left out of the comparison.

**Test.** `test_a_constant_channel_does_not_vouch_for_another_patients_signal`.

**Cost.** A sound record that was renamed and has one wrong checksum is refused.
