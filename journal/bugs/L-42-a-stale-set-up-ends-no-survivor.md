# L-42. A removal from a set-up directory that had missed an override left the survivor's certificate valid

State: fixed.

**How it showed.** A reading of the journal found it among [the costs of the authority's serial](../changes-of-nodes-need-the-authority.md).

**Cause.** From level 1, only that serial numbered a removal. A survivor's certificate is numbered by the second of its override, which is far higher.

**Fix.** A removal or replacement is numbered above both the serial and the node's clock.

**Cost.** A clock that is ahead now outranks overrides until real time has passed it, as at level 0. A clock that is behind does no harm unless the set-up directory is out of date too.

**Test.** `TestARemovalEndsTheCertificateOfAnOverrideThatItsSetUpHasMissed`.
