# SITE-2. A running agent goes on uploading after `upload = false` is saved

State: fixed.

**How it showed.** If the edited file was refused, as it is when the line is added at its end, the agent kept its old settings and uploaded. A valid edit was not noticed until the turn ended, which can take hours.

**Cause.** The settings were read only between turns, and a file with a mistake was ignored.

**Fix.** The spool's sender looks at the file before each of its steps, and the turn before it spools each shard. Nothing leaves unless the file, as it is then, can be loaded and allows it. A request that is already on its way is finished. Between turns, an agent whose settings have a mistake closes everything and waits, and its log and `status` say so. The spool is kept.

**Cost.** Any mistake in the settings pauses the agent until it is put right. The file is read several times a second.

**Test.** `test_a_running_agent_stops_uploading_once_the_settings_say_upload_false`, `test_upload_false_holds_in_the_middle_of_a_turn` and `test_upload_false_holds_back_what_is_already_spooled`, in python/tests/test_agent_privacy.py.

**An independent check** saved the setting in the middle of `run --once`, and found nothing. The tests fail with the fix taken out.
