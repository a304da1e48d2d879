package node

import (
	"time"

	"github.com/lanternway/logitx/internal/ledger"
)

// Save is how a batch's payloads fared on their way to the disks of a majority. It is what admission.Save describes.
type Save struct {
	Bytes      int
	Took       time.Duration
	AheadBytes int64
	RoundTrip  time.Duration
	HoldBack   time.Duration
	Crowding   float64
}

// ReportSavesTo has report called after each save of a batch. It must not block.
func (n *Node) ReportSavesTo(report func(Save)) { n.queue.reportSave.Store(&report) }

// timedSave is a save that is under way.
type timedSave struct {
	Save
	n       *Node
	uploads []*Upload
	began   time.Time
}

func (n *Node) beginSave(uploads []*Upload) timedSave {
	s := timedSave{n: n, uploads: uploads, began: time.Now()}
	for _, u := range uploads {
		s.Bytes += u.contentBytes
	}
	// This node's own uploads may be ahead of it on the links, and every node's at the disks.
	s.AheadBytes = max(n.queue.unsavedBytes.Add(int64(s.Bytes)), n.Payloads.UnsyncedBytes()+int64(s.Bytes))
	s.AheadBytes -= int64(uploads[0].contentBytes)
	return s
}

func (s timedSave) end(members *ledger.Membership, err error) {
	q := &s.n.queue
	q.unsavedBytes.Add(-int64(s.Bytes))
	if err != nil {
		return
	}
	s.HoldBack, s.Crowding = s.n.Copies.Queues(members)
	for _, u := range s.uploads {
		u.holdBack = s.HoldBack
	}
	if report := q.reportSave.Load(); report != nil {
		s.Took = time.Since(s.began)
		s.RoundTrip = s.n.Health.RoundTrip()
		(*report)(s.Save)
	}
}
