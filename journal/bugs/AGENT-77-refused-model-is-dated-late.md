# AGENT-77. A model that the agent refused was dated only once it was accepted

State: fixed, within a limit.

**Found by** an independent check of the fixes for sites.

**How it showed.** A file that was first seen in generation 2 was listed as of 14, with a bound of 4, once the settings had been corrected.

**Cause.** The model was loaded before it was dated.

**Fix.** An ONNX model is dated even if it is refused for what it states, or cannot be loaded for want of a GPU, a package or a setting.
That is not so of one that may be half copied, whose many states would push the real dates out. Nor of one beside a lost record, which may be what damage has left of an old model.

**Test.** `test_a_model_grows_older_while_the_agent_refuses_it`, `test_a_model_grows_older_while_it_cannot_be_loaded` and `test_an_emptied_model_and_a_lost_record_do_not_renew_its_copy`.

**What stays open.** A function is dated when it first runs. So is an ONNX model of several files that ONNX Runtime could not start. `test_a_function_grows_older_while_it_cannot_be_loaded` is expected to fail: a model of 12 generations passes for new, with a bound of 8.

To date a function by its files was tried. It mended that test, and stopped the site of `test_a_function_is_no_older_than_weights_that_come_late`, whose new weights were called 12 generations old. The agent sees the same in both: files that do not change, and a function that fails and then works.

## Since release 0.3

Weights that do not load have one note of their date, which the model takes over when it loads with the same weights. A repair of the source keeps it, and new weights do not. There is only one such note, so a file that is being copied pushes no real date out, and that covers an ONNX model of several files too.
A function needs `files` for this. With none, late weights and a late repair look alike, and it is dated when it first runs. If it has new weights beside the listed ones, `--new-model` renews it.
The tests are `test_a_function_grows_older_while_it_cannot_be_loaded` and `test_an_onnx_model_grows_older_while_its_runtime_cannot_start_it`.
