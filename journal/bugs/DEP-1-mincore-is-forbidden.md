# DEP-1. Under its systemd unit, a node never used its mappings

State: fixed.

**How it showed.** A reading of our assumptions about libraries found that `@system-service` lacks `mincore` in systemd 252. Every deployed node so paid for ordinary reads, and said nothing. An independent check of the operator's tools found it too, as OPS-20.

**Fix.** The unit allows the call, and a node logs once if it is forbidden. This was not run under systemd itself.

**Test.** `TestTheServiceAllowsEverySystemCallThatIsMadeByNumber`.
