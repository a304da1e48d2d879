# RULE-1. A site's warning went while all of its faulty uploads were live

State: open.

**How it showed.** A hospital was named for planting findings, or for one class out of order. Its warning went when it had one more model scored, when the other hospitals were scored anew or inherited their scores, or when the validation set was replaced.

**Cause.** The next look had a weaker basis for its comparison, and took finding nothing for an acquittal.

**Test.** `TestAWarningStaysWhileTheUploadsThatEarnedItAreLive`.
