# SITE-19. Reordering `classes` swaps the classes of a function that returns a DataFrame

State: fixed.

**How it showed.** After `classes = ["c2", "c0"]` became `["c0", "c2"]`, each class was uploaded with the values of the other.

**Cause.** The columns were put in order before the outputs were saved, and the key of the saved outputs lacked that order.

**Fix.** The classes are part of a function's key. A DataFrame whose columns name only some of the classes is refused, where it used to be read by position.

**Cost.** Reordering the classes costs a new pass.

**Test.** `test_reordering_classes_does_not_swap_a_data_frames_columns`, in python/tests/test_agent_models.py.

**An independent check** read the fix, and found nothing.

**Attack.** An independent check killed the agent in the middle of a pass, reordered `classes` and started it again, and then reordered them once more while it ran. Every shard had the right values in both classes each time.
