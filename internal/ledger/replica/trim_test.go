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

// A follower drops appends while its log is overfull, and a leader holds proposals.
func TestALogThatOnlyAwaitsItsCheckpointIsNotOverfull(t *testing.T) {
	r := overfullLeader(t)
	r.Applied(r.log.processed)
	for behind := range holdFactor {
		if r.overfull() {
			t.Fatalf("the log is overfull while the machine is %d entries behind", behind)
		}
		r.Propose(make([]byte, r.KeepBytes))
		commitQueued(r)
	}
	if !r.overfull() {
		t.Error("the log can grow without end while the machine applies nothing")
	}
}

func TestALargeStateKeepsMoreLogForAPeer(t *testing.T) {
	for _, c := range []struct {
		snapshotBytes int64
		logFactor     int
		silent, kept  bool
	}{
		{0, holdFactor - 1, false, true},
		{0, holdFactor + 1, false, false},
		{0, 3, true, false},
		{1 << 32, mostHoldFactor - 1, false, true},
		{1 << 32, mostHoldFactor + 1, false, false},
		{1 << 32, mostHoldFactor/silentShare - 1, true, true},
		{1 << 32, mostHoldFactor/silentShare + 1, true, false},
	} {
		r := overfullLeader(t)
		r.Applied(r.log.processed)
		r.Checkpointed(r.log.processed)
		r.KeepBytes = r.log.bytes / c.logFactor
		r.SetSnapshotBytes(c.snapshotBytes)
		behind := r.peer(r.Self.Name) // any member will do
		behind.Commit.Index, behind.heardAt = r.log.base.Index, r.now
		if c.silent {
			behind.heardAt -= 1 << 20
		}
		r.trim()
		if kept := r.log.base.Index == behind.Commit.Index; kept != c.kept {
			t.Errorf("%+v: kept is %v", c, kept)
		}
	}
}
