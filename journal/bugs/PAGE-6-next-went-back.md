# PAGE-6. A second press on "Next" went back

State: fixed.

**Found by** an independent check of the dashboard.

**How it showed.** "Previous" appeared where "Next" had been, and the focus was lost on the first and last pages.

**Cause.** The buttons came and went, behind a text whose width changes.

**Fix.** Both always stand before that text. Quick presses could also pass the last page, which led to the first; they now stop there.

**Test.** `test_quick_presses_on_next_end_at_the_last_page` and `test_the_whole_network_with_hostile_names`.
