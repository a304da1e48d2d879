# LIAR-2. Having a later model scored removed a site's warning

State: partly fixed.

**How it showed.** A named hospital uploaded one shard from its next model. Its warning went, with 46 of 47 faulty uploads live. A hospital that knew the reference labels so took the AUROC from 0.738 to 0.621 without being named.

**Cause.** Only a site's newest validation predictions are kept, so its older uploads are held to a far higher threshold, and no single class of them is tested.

**Fix.** That of [RULE-1](RULE-1-warning-goes-too-soon.md). It keeps a warning that has been given. A site that has its next model scored before any faulty upload has been looked at is still held to the higher threshold, as docs/quality.md says under "What the warnings miss". Mending that needs the predictions of every scored model that has live uploads.
An independent check showed that a named site can use this: it sends the same faulty values as a second model, has a third scored at once, and loses its warning. Keeping a warning for all uploads that cannot be judged would leave a mended site that trains all the time named for ever.

**Test.** `test_a_warning_stays_while_the_faulty_uploads_do`.
`TestAWarningStaysWhenTheSameFaultyValuesAreSentAgain` is expected to fail.
