# AGENT-5. A student's softmax gives 26% to a class that nobody knows

State: fixed.

**Found by** an independent check of the site agent.

**How it showed.** After a class was appended to a single-label exchange, the student gave it a quarter of every patient's probability.

**Cause.** With no cases, nothing moved its logit from 0, around which the others are centred. Shards with different classes were also centred differently.

**Fix.** Such a class gets the logit of an unknown one. All shards are centred on the classes that they share.

**Test.** `test_a_softmax_from_the_consensus_alone_gives_each_class_its_share`.
