# SITE-25. One thread that cannot be started stops the sender until the program is restarted

State: fixed.

**How it showed.** After one injected failure to start a thread, an upload stayed pending for ever.

**Cause.** A lane was counted as open before its thread had started, and the sender waited for it to end.

**Fix.** A lane counts only once it has started. The same goes for the thread that checks on an overdue node.

**Test.** `test_the_sender_goes_on_after_one_thread_could_not_be_started`, in python/tests/test_network.py.

**An independent check** read the fix, and found nothing. A second found that the test had been given 60 s in place of its original 15, and it has 15 s again.

**Attack.** An independent check made half of all starts of threads fail for 15 s, those of requests as well as of lanes (44 failures), while a site submitted 48 models. Afterwards the spool drained without a restart, and every shard listed the last model.
