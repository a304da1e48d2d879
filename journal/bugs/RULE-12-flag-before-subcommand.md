# RULE-12. A flag before a subcommand made the command print help and exit with 0

State: fixed.

**How it showed.** `logitx exchange --json list` did nothing, and succeeded.

**Cause.** The parent command ignored unknown flags, and took the subcommand for the flag's value.

**Fix.** A parent command parses no flags, and fails on anything but a request for help.

**Test.** `TestAFlagBeforeASubcommandDoesNotTurnItIntoHelpThatSucceeds`.

An independent check tried 13 placements of flags, and found none that succeeds without doing its work or being asked for help.
