package server

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/disk/integrity"
	"github.com/lanternway/logitx/internal/fsm/state"
	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/server/metrics"
)

const (
	// A start that cannot read a file is tried again every startRetryPause, until startRetryFor has passed.
	startRetryPause = 250 * time.Millisecond
	startRetryFor   = 30 * time.Second
	// setAsidePoll is how often the files that have been set aside are measured. An operator may delete them at any time.
	setAsidePoll = time.Second
)

// retryUnreadable calls start until it fails for another reason than a file that cannot be read just now, or does not
// fail. The stores change nothing because of such an error, so each try finds what the first one found.
func retryUnreadable(ctx context.Context, env Env, start func() error) error {
	began := time.Now()
	for tries := 0; ; tries++ {
		err := start()
		if !errors.Is(err, integrity.ErrUnreadable) && !integrity.IsShortage(err) {
			return err
		}
		mayPass := integrity.BlamesDisk(err) || integrity.IsShortage(err)
		if !mayPass || time.Since(began) > startRetryFor {
			return fmt.Errorf("%w\nNothing has been deleted.\nNext: %s", err, integrity.Advice(err))
		}
		if tries == 0 {
			env.Log.Warn("cannot start just now; trying again", "error", err, "for", startRetryFor)
		}
		if !pace.Sleep(ctx, startRetryPause) {
			return nil
		}
	}
}

// exitAfterAbandoning ends the process when the ledger's disk has failed. The payloads are on the same disk.
func exitAfterAbandoning(payloads *payload.Store) func(error) {
	return func(err error) {
		payloads.Abandon(err)
		os.Exit(1)
	}
}

// damageReport tells the operator what the stores have found of their disk.
type damageReport struct {
	fs      vfs.FS
	dataDir string
	state   *state.Store
	// counters has those of each store, by the name of its directory.
	counters      map[string]*integrity.Counters
	setAsideBytes atomic.Int64
	// checkFiles reads what a start would, outside the stores. fileTrouble is its last error, or nil.
	checkFiles  func() error
	fileTrouble atomic.Pointer[string]
}

// run measures in the background, because a status must not wait for the disk.
func (d *damageReport) run(ctx context.Context, postpones func(doneAt time.Time) bool) {
	for {
		if bytes, err := integrity.SetAsideBytes(d.fs, d.dataDir); err == nil {
			d.setAsideBytes.Store(bytes)
		}
		if err := d.checkFiles(); err == nil {
			d.fileTrouble.Store(nil)
		} else if !integrity.IsShortage(err) {
			d.fileTrouble.Store(new(err.Error()))
		}
		for doneAt := time.Now(); pace.Sleep(ctx, setAsidePoll) && postpones(doneAt); {
		}
		if ctx.Err() != nil {
			return
		}
	}
}

func (d *damageReport) status() (damage node.Damage) {
	if err := d.state.Damage(); err != nil {
		damage.State = err.Error()
	}
	for _, store := range slices.Sorted(maps.Keys(d.counters)) {
		if d.counters[store].Failing.Load() {
			damage.FailingIn = append(damage.FailingIn, d.fs.PathJoin(d.dataDir, store))
		}
	}
	if trouble := d.fileTrouble.Load(); trouble != nil {
		damage.FileTrouble = *trouble
	}
	damage.SetAsideBytes = d.setAsideBytes.Load()
	if damage.SetAsideBytes > 0 {
		damage.SetAsideIn = d.fs.PathJoin(d.dataDir, integrity.DamagedDir)
	}
	return damage
}

func (d *damageReport) metrics(r metrics.Report) {
	r.Flag("state_damaged", "1 while the saved state has a bad file, and has not been replaced by a peer's.", d.state.Damage() != nil)
	r.Gauge("set_aside_bytes", "The size of the damaged files that are kept for the operator.", float64(d.setAsideBytes.Load()))
	for store, c := range d.counters {
		r := r.With("store", store)
		r.Counter("disk_damage_total", "Times that what was read did not match its checksum.", float64(c.Damaged.Load()))
		r.Counter("disk_read_errors_total", "Reads that the system answered with an error.", float64(c.ReadErrors.Load()))
		r.Counter("disk_scrubbed_bytes_total", "What the scrub has read from the disk.", float64(c.ScrubbedBytes.Load()))
	}
}
