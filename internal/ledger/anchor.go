package ledger

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/disk/dirs"
	"github.com/lanternway/logitx/internal/ledger/fence"
	"github.com/lanternway/logitx/internal/ledger/logstore"
	"github.com/lanternway/logitx/internal/ledger/replica"
)

// The anchor is a small file that states its own time of birth. No program can set that time, and it stays through a rename,
// a change of owner and a reboot. So the two differ exactly if the file is a copy. The node replaces the anchor by a new file
// every second, so that an old one does not match even if it is copied into the very file that is there.
//
// The anchor also carries the replica's notes. Without it a node is no worse off than its rollback marker says, so one that
// is missing or damaged raises no alarm. It is replaced by a rename, so a crash leaves the old one or the new.
const (
	anchorFile     = "anchor"
	anchorInterval = time.Second
	// birthTick is the coarsest step of the kernel's clock for files. A copy that is made after it has a later time of birth.
	birthTick = 10 * time.Millisecond
)

// anchored is what an anchor holds, after a checksum.
type anchored struct {
	// BornNs is 0 on a file system that keeps no times of birth.
	BornNs int64
	replica.Notes
	// Logged is a record of the log that was durable before this anchor was written.
	Logged logstore.End
	// Vouches are the operators' statements that the audit log may not have yet.
	Vouches []string `json:",omitempty"`
}

// compare adds what the log shows, as a start has found it.
func (a *anchored) compare(found logstore.Found, end logstore.End) {
	if end.Record < a.Logged.Record && !found.Empty {
		a.Finding = replica.Shortened
	}
	// A release that keeps no anchor may have run since, and have made a deposit.
	if end.Segment != a.Logged.Segment {
		a.Holder = replica.AnyHolder
	}
	a.Torn = a.Torn || found.Torn
}

type anchor struct {
	// writing is held across I/O, and before the ledger's lock. It guards durable and wasCopy.
	writing sync.Mutex
	// durable is the last that was written with a sync of the directory, or nil.
	durable *anchored
	// wasCopy says whether the file was Copied when this process last read or wrote it.
	wasCopy bool
	// vouches, logged and trust are guarded by the ledger's lock.
	vouches []string
	// logged and trust are those of the last durable write to the log.
	logged logstore.End
	trust  fence.Trust
	// due asks for a renewal.
	due chan struct{}
}

// readAnchor returns what the anchor holds, with its finding as of now.
func readAnchor(fs vfs.FS, dir string) anchored {
	none, path := anchored{Notes: replica.NoNotes()}, fs.PathJoin(dir, anchorFile)
	f, err := fs.Open(path)
	if err != nil {
		return none
	}
	defer f.Close()
	data, err := io.ReadAll(f)
	if err != nil || len(data) < anchorSumBytes {
		return none
	}
	var a anchored
	if body := data[anchorSumBytes:]; string(data[:anchorSumBytes]) != anchorSum(body) || json.Unmarshal(body, &a) != nil {
		return none
	}
	born := birthNs(fs, path)
	comparable := born != 0 && a.BornNs != 0
	switch {
	case comparable && born != a.BornNs && !a.Finding.ShowsLoss():
		a.Finding = replica.Copied
	case !comparable && a.Finding == replica.InPlace:
		a.Finding = replica.Unanchored
	}
	return a
}

const anchorSumBytes = 9

func anchorSum(body []byte) string { return fmt.Sprintf("%08x ", crc32.ChecksumIEEE(body)) }

// writeAnchor replaces the anchor. Unless durably is set, a power cut may bring the one before back.
func writeAnchor(fs vfs.FS, dir string, a anchored, durably bool) error {
	path := fs.PathJoin(dir, anchorFile)
	temporary := path + ".new"
	f, err := fs.Create(temporary, vfs.WriteCategoryUnspecified)
	if err != nil {
		return fmt.Errorf("writing the anchor: %w", err)
	}
	tickEnds := time.Now().Add(birthTick)
	a.BornNs = birthNs(fs, temporary)
	body, err := json.Marshal(a)
	if err == nil {
		_, err = f.Write(append([]byte(anchorSum(body)), body...))
	}
	if err == nil {
		err = f.Sync()
	}
	if a.BornNs != 0 {
		time.Sleep(time.Until(tickEnds))
	}
	if err = errors.Join(err, f.Close()); err == nil {
		err = fs.Rename(temporary, path)
	}
	if err == nil && durably {
		err = dirs.Sync(fs, dir)
	}
	if err != nil {
		return fmt.Errorf("writing the anchor: %w", err)
	}
	return nil
}

// renewAnchor saves the replica's notes. All but the recollections and the number of the last record, which change all the time, are durable when it returns.
func (l *Ledger) renewAnchor() error {
	l.anchor.writing.Lock()
	defer l.anchor.writing.Unlock()
	if !l.anchor.wasCopy && readAnchor(l.cfg.FS, l.cfg.Dir).Finding == replica.Copied {
		return errors.New("the ledger's files have been replaced while the node was running") // the next start must see that
	}
	l.mu.Lock()
	now := anchored{Notes: l.replica.Notes(), Logged: l.anchor.logged, Vouches: slices.Clone(l.anchor.vouches)}
	l.mu.Unlock()
	was := l.anchor.durable
	changed := was == nil || was.Finding != now.Finding || was.Holder != now.Holder || was.Torn != now.Torn ||
		was.Logged.Segment != now.Logged.Segment || !slices.Equal(was.Vouches, now.Vouches)
	if changed {
		l.anchor.durable = nil
	}
	if err := writeAnchor(l.cfg.FS, l.cfg.Dir, now, changed); err != nil {
		return err
	}
	if changed {
		l.anchor.durable = &now
	}
	l.anchor.wasCopy = now.Finding == replica.Copied
	return nil
}

// keepAnchor ignores errors. On a full or failing disk the last anchor stays, and the watch on the disk tells the operator.
func (l *Ledger) keepAnchor() {
	ticker := time.NewTicker(anchorInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-l.anchor.due:
		case <-l.ctx.Done():
			return
		}
		_ = l.renewAnchor()
	}
}

// noteWrite takes each durable write. A stale note of its trust or its segment could cost the next start a wait.
func (a *anchor) noteWrite(end logstore.End, trust fence.Trust) {
	changed := trust != a.trust || end.Segment != a.logged.Segment
	a.logged, a.trust = end, trust
	if !changed {
		return
	}
	select {
	case a.due <- struct{}{}:
	default:
	}
}
