# AGENT-65. A hold of another class kept an unchanged model fresh

State: fixed.

**Found by** an independent check of the agent and the client.

**How it showed.** A command kept its best model, which never changed again. The only teacher of a class that the model does not have left. The file of generation 2 was still listed in generation 17, with a bound of 4.

**Cause.** The fix of AGENT-51 dated the model anew while any class was held.

**Fix.** It does so only if every class of the model that has been taught is held.

**Cost.** A model that does not change goes stale if even one of its classes gets new labels.

**Test.** `test_a_hold_of_another_class_keeps_no_model_fresh`.
