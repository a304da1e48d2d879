package readpath

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/consensus/blend"
	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/wire"
)

type hostInTouch struct{ Host }

func (hostInTouch) Ready() error             { return nil }
func (hostInTouch) Contact() context.Context { return context.Background() }

// clinicsJob stores the uploads of so many clinics of one region.
func clinicsJob(t *testing.T, store *payload.Store, shard uint32, clinics, items int) *job {
	j := &job{Shard: shard, Number: 1, Rule: wire.RuleUnaudited, Shape: wire.Shape{Classes: 1, Items: items}, Keep: true}
	for site := range clinics {
		values := make([]byte, items)
		values[0] = byte(site)
		content := wire.NewContent(1, []byte{1}, values)
		if err := store.Put([]payload.Item{{Digest: content.Digest(), Data: content}}, 1); err != nil {
			t.Fatal(err)
		}
		j.Uploads = append(j.Uploads, blend.Upload{
			Site: uint32(site), Version: uint64(site + 1), Digest: content.Digest(), Generation: 1, Pool: 1, Positives: []byte{1}, Quality: []byte{1},
		})
	}
	return j
}

func pathOnAStore(t *testing.T) (*Path, *payload.Store) {
	log := slog.New(slog.DiscardHandler)
	store, err := payload.Open(vfs.NewMem(), "payloads", payload.Options{Log: log})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = store.Close() })
	return New(Config{Store: store, Host: hostInTouch{}, Timeout: time.Millisecond, Log: log}), store
}

func TestALargeBlendWaitsForMemoryAndHoldsUpNoOrdinaryRead(t *testing.T) {
	p, store := pathOnAStore(t)
	large, ordinary := clinicsJob(t, store, 0, 3, 150_000), clinicsJob(t, store, 1, 3, 500)
	processor, admitted := make(chan struct{}, 1), make(chan struct{}, 1000)
	read := func(j *job, isExport bool) error {
		r := p.newReader(func(bool) (func(), error) {
			processor <- struct{}{}
			admitted <- struct{}{}
			return func() { <-processor }, nil
		})
		r.noDeadline = isExport
		return r.lease.runHeld(func() error {
			_, _, err := r.labelsOf(j, nil)
			return err
		})
	}
	p.budget.large.TryAcquire(largeBlendsBytes) // as other blends would
	if err := read(large, false); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("a read for which there is no memory gave %v", err)
	}
	<-admitted
	exported := make(chan error, 1)
	go func() { exported <- read(large, true) }()
	<-admitted
	if err := read(ordinary, false); err != nil || len(exported) > 0 {
		t.Fatalf("the ordinary read gave %v, and %d exports have not waited", err, len(exported))
	}
	p.budget.large.Release(largeBlendsBytes)
	if err := <-exported; err != nil {
		t.Error(err)
	}
	if !p.budget.large.TryAcquire(largeBlendsBytes) || !p.budget.ordinary.TryAcquire(ordinaryBlendsBytes) {
		t.Error("some of the budget has not come back")
	}
}

func TestSumsThatAreFarLargerThanTheirPayloadsAreNotKept(t *testing.T) {
	p, store := pathOnAStore(t)
	for items, want := range map[int]bool{500: true, 60_000: false} {
		_, sums, err := p.newReader(nil).labelsOf(clinicsJob(t, store, 0, fewestSummed, items), new(base))
		if err != nil || (sums != nil) != want {
			t.Errorf("with %d items, whether sums are kept is %t: %v", items, sums != nil, err)
		}
	}
}
