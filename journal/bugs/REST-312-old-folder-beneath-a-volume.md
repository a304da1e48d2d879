# REST-312. The job went on in the old folder beneath a new volume

State: fixed for `--follow`. With `--keep`, the guide has the operator delete the old mark.

**How it showed.** An independent check of FILE-203's fix copied the folder to a volume, mounted that over it, and later unmounted it. The job confirmed acts in the old folder.

**Cause.** The mark never changed, so every earlier copy had it.

**Fix.** A follower renews the mark before its first report in a folder.

**Test.** `TestAFollowerDoesNotGoBackToTheFolderThatItsOwnWasCopiedFrom`

**Cost.** Whoever puts back a copy from before the job's last start must delete the copy of the mark, as the message says.
