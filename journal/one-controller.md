# One controller for uploads

One target, and the queues that disks and nodes report, replace the rules that each cut the in-flight limit.
