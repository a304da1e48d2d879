package state

import (
	"encoding/json"
	"errors"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternway/logitx/internal/exchange"
)

func TestRowsWithoutAChecksumAreNeitherLoadedNorSent(t *testing.T) {
	n := newNetwork()
	n.playSecond(200)
	changes := n.TakeChanges()
	for name, corrupt := range map[string]func(*database){
		"the checksum is zero": func(db *database) {
			h := must(readHead(db))
			h.Checksum = exchange.Checksum{}
			check(db.Set(keyOf(nil, h), must(json.Marshal(h)), pebble.NoSync))
		},
		"the head has gone": func(db *database) { check(db.Delete(keyOf(nil, head{}), pebble.NoSync)) },
	} {
		s := open(t, newFS())
		check(s.Save(changes, Position{Index: 1}))
		corrupt(s.db)
		if _, _, err := s.Load(); !errors.Is(err, ErrDamaged) {
			t.Errorf("%s, and loading gives %v", name, err)
		}
		_, rows, err := s.Snapshot()
		check(err)
		if _, err := io.ReadAll(rows); err == nil {
			t.Errorf("%s, and a snapshot is sent", name)
		}
		if _, err := s.AuditEntries(); err == nil {
			t.Errorf("%s, and the audit log is served", name)
		}
	}
}
