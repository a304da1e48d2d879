# DATA-8. A deletion freed no space beside a busier exchange

State: fixed.

**How it showed.** An independent check deleted an exchange with a fifth of the uploads. No node's files had shrunk after 100 s.

**Cause.** A file was rewritten only if a quarter of it had been discarded.

**Fix.** That of [CORE-1](CORE-1-a-late-erasure-erases-nothing.md). The quarter now decides only whether a file is rewritten at once or in its turn.

**Test.** `TestAnErasedUploadLeavesTheDiskHoweverTheNodeLearnsOfIt`, in which the upload is a twentieth of its file.
