package ledger

import (
	"bytes"
	"context"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/logitx/internal/ledger/replica"
)

// Sideloader keeps the bulk of commands in files of its own. Messages and memory still have whole commands.
type Sideloader interface {
	// Unload starts to sync a command's bulk, and returns the rest. synced is nil if there is no bulk.
	Unload(ctx context.Context, command []byte) (rest []byte, synced <-chan error)
	// Reload puts the bulk back.
	Reload(rest []byte) []byte
}

// unloaded is a write that may go to the log's file once its bulk is synced.
type unloaded struct {
	write  replica.Write
	synced []<-chan error
}

func withCommand(e *pb.Entry, command []byte) *pb.Entry {
	return &pb.Entry{Term: e.Term, Index: e.Index, Type: e.Type, Data: slices.Concat(e.Data[:replica.CommandHeaderBytes], command)}
}

// unload and release are the two stages before write, so that several syncs of bulk are in flight while the log syncs.
func (l *Ledger) unload() {
	for writes := l.loaded.take(l.ctx); writes != nil; writes = l.loaded.take(l.ctx) {
		for _, w := range writes {
			u := unloaded{write: w}
			u.write.Entries = slices.Clone(w.Entries)
			for i, e := range w.Entries {
				_, _, command := replica.CommandOf(e)
				if rest, synced := l.cfg.Sideloader.Unload(l.ctx, command); synced != nil {
					u.write.Entries[i], u.synced = withCommand(e, rest), append(u.synced, synced)
				}
			}
			l.unloaded.push(u)
		}
	}
}

func (l *Ledger) release() {
	for all := l.unloaded.take(l.ctx); all != nil; all = l.unloaded.take(l.ctx) {
		for _, u := range all {
			for _, synced := range u.synced {
				if err := <-synced; err != nil {
					l.fail(err)
					return
				}
			}
			l.writes.push(u.write)
		}
	}
}

func reload(s Sideloader, entries []*pb.Entry) {
	for i, e := range entries {
		if _, _, command := replica.CommandOf(e); command != nil {
			entries[i] = withCommand(e, s.Reload(command))
		}
	}
}

// Prepare joins a large command without the lock, and returns what proposes it.
func (l *Ledger) Prepare(parts [][]byte) func() *Proposal {
	data := bytes.Join(append([][]byte{make([]byte, replica.CommandHeaderBytes)}, parts...), nil)
	return func() *Proposal {
		p, err := &Proposal{done: make(chan struct{})}, ErrClosed
		l.step(func(r *replica.Replica) {
			if err = l.Ready(); err == nil {
				l.proposals[r.ProposeFramed(data)] = p
			}
		})
		if err != nil {
			p.finish(nil, err)
		}
		return p
	}
}
