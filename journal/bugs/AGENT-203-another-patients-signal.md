# AGENT-203. A renamed ECG was scored on the next patient's signal

State: fixed.

**Found by** an independent check.

**How it showed.** The header still named the machine's usual signal file, which the next export had overwritten.

**Cause.** Checksums counted only beside a run of zeros, since many sound records have wrong ones.

**Fix.** Wrong checksums in all leads now count beside either of two further signs: a renamed header, or wrong first values. With no checksums, a signal of the header's own name beside it is an error, and a mere renaming is a doubt.

**Test.** `test_a_record_is_not_read_from_another_patients_signal`.

**Cost.** A record with checksums is read twice. One whose writer got both its checksums and its first values wrong is refused.
