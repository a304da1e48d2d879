package logbackup

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/lanternway/logitx/internal/cli/backup"
	"github.com/lanternway/logitx/internal/config"
)

// The pause after a full backup that has failed doubles, up to the longest. That is short if acts are waiting for the backup.
const (
	longestFullPause        = time.Hour
	longestAwaitedFullPause = time.Minute
)

// fullBackups is the state of the work that gives the chain its full backup. That takes minutes, in which a busy cluster would
// trim its log, so the log is followed meanwhile.
type fullBackups struct {
	// done is nil unless one is under way.
	done      chan fullResult
	cancel    context.CancelFunc
	pause     time.Duration
	notBefore time.Time
}

type fullResult struct {
	backup.Summary
	err error
}

func (b *fullBackups) stop() {
	if b.done != nil {
		b.cancel()
		<-b.done
	}
	*b = fullBackups{}
}

// tendFullBackup begins one if the chain has none, or accepts one that is finished. The incarnation is that of the latest batch.
func (f *follower) tendFullBackup(ctx context.Context, incarnation uint32) {
	b, next := &f.full, filepath.Join(f.trail.chain.dir, nextFile)
	select {
	case result := <-b.done:
		b.cancel()
		b.done = nil
		if err := f.acceptFull(ctx, next, result, incarnation); err != nil {
			f.putOffFull(err)
		}
	default:
	}
	if b.done != nil || f.trail.hasOwnFull() || time.Now().Before(b.notBefore) {
		return
	}
	ctx, b.cancel = context.WithCancel(ctx)
	done := make(chan fullResult, 1)
	b.done = done
	go func() {
		s, err := f.saveFull(ctx, next)
		done <- fullResult{s, err}
	}()
}

func (f *follower) saveFull(ctx context.Context, path string) (backup.Summary, error) {
	announcing, cancel := context.WithTimeout(ctx, min(f.Timeout, longestRequest))
	defer cancel()
	if err := f.client.AnnounceLogBackup(announcing); err != nil {
		return backup.Summary{}, err
	}
	_ = os.Remove(path) // Save says so if it is still there
	s, err := backup.Save(ctx, f.client, path, f.Timeout, false, f.recipients...)
	if err != nil {
		return s, err
	}
	return s, (&knownFile{Stored: s.Stored}).test(path) // it may have been damaged while it was being written
}

func (f *follower) acceptFull(ctx context.Context, next string, result fullResult, incarnation uint32) error {
	if result.err != nil {
		return result.err
	}
	if result.Incarnation != incarnation { // it may be of another log
		return fmt.Errorf("it is of history %d, and the log is of history %d", result.Incarnation, incarnation)
	}
	path := filepath.Join(f.trail.chain.dir, fullFile)
	if len(f.Keys) > 0 {
		path += ".age"
	}
	if err := f.ensureConfirmedFile(); err != nil {
		return err
	}
	if err := config.WriteJSON(filepath.Join(f.trail.chain.dir, sumFile), result.Stored); err != nil {
		return err
	}
	if err := renameDurably(next, path); err != nil {
		return err
	}
	known := &knownFile{Stored: result.Stored}
	if info, err := os.Stat(path); err == nil && info.Size() == known.Bytes { // it has just been read back
		known.tested = stampOf(info)
	}
	f.trail.beginAt(path, known)
	f.full.pause = 0
	f.Log.Info("saved a full backup", "file", path, "live_uploads", result.Uploads)
	if err := backup.Report(ctx, f.client, result.Summary, min(f.Timeout, longestRequest)); err != nil {
		f.Log.Warn("the cluster could not be told of this backup, and may say that one is overdue", "error", err)
	}
	if err := prune(f.Dir, f.Keep); err != nil {
		f.Log.Warn("an old chain still takes room; delete it yourself", "error", err)
	}
	return nil
}

func (f *follower) putOffFull(why error) {
	b, longest := &f.full, longestFullPause
	if !f.trail.hasBackup() {
		longest = longestAwaitedFullPause
	}
	b.pause = min(max(2*b.pause, time.Second), longest)
	b.notBefore = time.Now().Add(b.pause)
	f.Log.Error("the full backup has failed, and will be tried again", "error", why, "in", b.pause)
}
