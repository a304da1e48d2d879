package replica

import "testing"

// Under load, the log can grow by more than it keeps during every checkpoint. It must be trimmed all the same.
func TestTheLogIsTrimmedAlthoughEachCheckpointIsOvertaken(t *testing.T) {
	r := overfullLeader(t)
	r.Applied(r.log.processed)
	checkpoint := r.log.processed
	r.Propose(make([]byte, 2*r.KeepBytes))
	commitQueued(r)
	r.Applied(r.log.processed)
	if r.log.processed == checkpoint {
		t.Fatal("no entry was committed during the checkpoint")
	}

	r.Checkpointed(checkpoint)
	r.Tick()
	commitQueued(r)
	if r.log.base.Index != checkpoint {
		t.Errorf("the log begins after entry %d; want it trimmed up to the checkpoint at %d", r.log.base.Index, checkpoint)
	}
}
