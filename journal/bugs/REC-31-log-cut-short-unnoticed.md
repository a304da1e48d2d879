# REC-31. A node did not notice that its open log had been cut short

State: fixed.

**How it showed.** An independent check emptied the newest file of a running node's log. After 12 s the node still ran, and `status` counted on it.

**Cause.** The sizes of files were compared once a second. The node's next write came sooner, and gave the file its size back, with a hole. That held for open files of payloads and of the state too.

**Fix.** A file's size is also compared before and after each write.

**Cost.** Two calls of `fstat` for each write. A cut that falls between the first and the write itself is still left to the scrub.

**Test.** `TestAFileThatIsCutShortIsFoundThoughAWriteGivesItItsSizeBack`.
