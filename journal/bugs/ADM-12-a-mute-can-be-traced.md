# ADM-12. A site can work out which clinic is muted

State: a limit.

**Found by** an independent check of the operator's commands.

**How it showed.** After a mute, the shards whose versions rose with an unchanged list were just that clinic's, and `withdrawal_marks` named the class.

**Cause.** A mute makes a version of each shard on which the clinic has an upload, and the lists name every site's shards.

**Fix.** None is possible. A version of every shard would hide the numbers, but the labels would still change only on the clinic's shards, and only in that class. To hide that, a mute would have to wait for other uploads, and a liar would count meanwhile; or lists or labels would have to be inexact, which the second promise forbids. The page on security now says so.

**Test.** `TestAMuteDoesNotShowWhichClinicItIsOf` compares the labels alone, and is expected to fail.
