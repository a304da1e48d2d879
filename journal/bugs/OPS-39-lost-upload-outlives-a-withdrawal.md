# OPS-39. A lost upload came back after a withdrawal or a mute

State: fixed at level 2.

**Found by.** Two independent checks; the other called it REC-27.

**How it showed.** An upload was declared lost. Its site was withdrawn and admitted, or muted and unmuted, and then sent it again. It counted in full.

**Cause.** It is sent again under the next revision, which no withdrawal or mute had reached.

**Fix.** An upload with the content of its slot's lost receipt, and the next revision, takes that receipt's fate. A new model with the same predictions has another revision, and counts.

**Cost and limits.** A flag in the record. The receipt is listed as lost until the site's next upload of that shard.

**Test.** `TestALostUploadStaysWithdrawnOrMutedWhenItIsSentAgain`.
