# SITE-102. A new ONNX model that states its classes in another order is uploaded with them swapped

State: fixed.

**How it showed.** Found by an independent tester of the Python client and the agent. A model that stated `[nodule, effusion]` was replaced by one that stated `[effusion, nodule]`.
`check` and `run` succeeded, and the labels went from [0.95, 0.05] to [0.05, 0.95].

**Cause.** Only `init` read the classes and the preprocessing that an ONNX file states.

**Fix.** Whenever `check` or `run` loads a model or a backbone, it holds the settings against the file's metadata. It refuses the model, and names the line to correct,
if a class or a lead that both name is in another place, if the number of leads differs, or if a stated `rate_hz`, `size`, `fit`, `standardise`, `scale`, `mean` or `std` differs.
Names that are only spelt otherwise are allowed. A step that the file does not state is left to the settings, unless the last file stated it ([FILE-91](FILE-91-later-model-states-fewer-steps.md)).

**Cost.** A site whose settings contradict its model's metadata, even on purpose, uploads nothing new until one of the two is corrected. Its exported model stays.

**Test.** `python/tests/test_agent_stated.py`.

**Tried on the real system.** An independent tester saw swapped classes refused, and three other kinds of metadata still run.
