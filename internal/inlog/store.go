package inlog

import (
	"bytes"
	"context"
	"fmt"
	"sync"

	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/wire"
)

// Sideloader is how the log's file leaves payloads to the store, for Once.
type Sideloader struct{ Store *payload.Store }

// Unload implements ledger.Sideloader.
func (s Sideloader) Unload(ctx context.Context, command []byte) (plain []byte, synced <-chan error) {
	plain, items, stampMs := Split(command)
	if items == nil {
		return command, nil
	}
	result := make(chan error, 1)
	if err := s.Store.Append(ctx, items, stampMs, func(err error) { result <- err }); err != nil {
		result <- err
	}
	return plain, result
}

// Reload implements ledger.Sideloader. A record whose payloads have been collected stays as it is: it is void or long applied.
func (s Sideloader) Reload(plain []byte) []byte {
	items, _ := named(plain)
	for i := range items {
		if s.Store.View(items[i].Digest, func(data []byte) { items[i].Data = bytes.Clone(data) }) != nil {
			return plain
		}
	}
	if items == nil {
		return plain
	}
	return bytes.Join(Parts(plain, items), nil)
}

// behind has, for Twice, the payloads that are applied and not yet synced in the store.
var behind struct {
	mu      sync.RWMutex
	data    map[wire.Digest][]byte
	batches map[chan struct{}]bool
}

// WriteBehind starts to write applied payloads. It waits only while the store's backlog is full.
func WriteBehind(store *payload.Store, items []payload.Item, stampMs uint64) {
	synced := make(chan struct{})
	behind.mu.Lock()
	if behind.data == nil {
		behind.data, behind.batches = map[wire.Digest][]byte{}, map[chan struct{}]bool{}
	}
	for _, item := range items {
		behind.data[item.Digest] = item.Data
	}
	behind.batches[synced] = true
	behind.mu.Unlock()
	done := func(err error) {
		if err != nil && err != payload.ErrClosed {
			panic(fmt.Errorf("writing applied payloads: %w", err)) // the log still has them
		}
		behind.mu.Lock()
		defer behind.mu.Unlock()
		for _, item := range items {
			delete(behind.data, item.Digest)
		}
		delete(behind.batches, synced)
		close(synced)
	}
	if err := store.Append(context.Background(), items, stampMs, done); err != nil {
		done(err)
	}
}

// Unwritten gives a payload that is on its way to the store.
func Unwritten(d wire.Digest) []byte {
	if !Twice {
		return nil
	}
	behind.mu.RLock()
	defer behind.mu.RUnlock()
	return behind.data[d]
}

// AwaitWritten returns once all that was applied before the call is synced in the store, so that the log may be trimmed.
func AwaitWritten() {
	var open []chan struct{}
	behind.mu.RLock()
	for synced := range behind.batches {
		open = append(open, synced)
	}
	behind.mu.RUnlock()
	for _, synced := range open {
		<-synced
	}
}
