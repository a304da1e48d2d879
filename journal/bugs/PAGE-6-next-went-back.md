# PAGE-6. A second press on "Next" went back

State: fixed.

**Found by** an independent check of the dashboard.

**How it showed.** "Previous" appeared where "Next" had been, and the focus was lost on the first and last pages.

**Cause.** The buttons came and went, behind a text whose width changes.

**Fix.** Both always stand before that text.

**Test.** `test_the_whole_network_with_hostile_names`.
