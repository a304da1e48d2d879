package replica

import pb "go.etcd.io/raft/v3/raftpb"

// LogHash gives the log hash at a committed index, unless the log has been trimmed past it.
func (r *Replica) LogHash(index uint64) (hash uint64, known bool) {
	if index < r.log.base.Index || index > r.log.processed {
		return 0, false
	}
	return r.log.hashAt(index), true
}

// Committed gives the entries after one index and up to another, at both of which LogHash must be known.
// It gives fewer if they exceed maxBytes, but at least one. They are never modified.
func (r *Replica) Committed(after, upTo, maxBytes uint64) []*pb.Entry {
	entries, _ := r.log.Entries(after+1, upTo+1, maxBytes) // it fails only below the base
	return entries
}

// LogHashAfter gives the log hash at an entry, from that at the entry before.
func LogHashAfter(hash uint64, e *pb.Entry) uint64 { return hash ^ entryHash(e) }
