# SITE-105. An ECG case whose signal file changes keeps its old features

State: fixed.

**How it showed.** Suspected by an independent tester of the Python client and the agent, and confirmed by a test: with a case's `.dat` rewritten and its `.hea` unchanged, the agent took it for the same case.

**Cause.** A case was known by the size and time of the one file that the table names, which for a WFDB record is only the header.

**Fix.** The size and time of every signal file and segment that the header names count as well.

**Cost.** The agent reads the header of each ECG case at each turn.

**Test.** `test_a_record_whose_signal_file_alone_changes_is_another_case`.

**Tried on the real system.** An independent tester saw replaced and deleted signal files noticed.
