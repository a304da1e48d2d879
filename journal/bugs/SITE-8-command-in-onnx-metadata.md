# SITE-8. An ONNX file's metadata can make the agent run any command

State: fixed.

**How it showed.** A key of the file's `preprocess` held line breaks and `[learn] command`. After `init` and `run --once`, that command had copied the credentials.

**Cause.** `init` quoted the values that it copied into the settings, and not the keys.

**Fix.** `init` accepts only the known steps of preprocessing, with plain values, and only printable names for classes. The settings also bound the size, channels and rate of an item. Settings that an earlier `init` wrote are not changed, so look for a `command` in any that came from a stranger's model. The memory that the network itself takes is still its author's choice. See also SITE-34.

**Test.** `test_an_onnx_file_cannot_write_a_command_into_the_settings` and `test_other_hostile_metadata_is_refused_in_words`, in python/tests/test_agent_privacy.py.

**An independent check** found nothing. The test fails with the fix taken out.

**Attack.** An independent check gave `init` 3,000 random sets of hostile metadata, and ran `init` and `run --once` on four hostile backbones, one with a `[learn]` section in its file name. None got a command or a foreign key into the settings; a `mean` of 400 digits stopped the turn with an unexpected error.
