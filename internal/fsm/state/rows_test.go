package state

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternway/logitx/internal/base/strictjson"
)

func TestRowsOfALaterReleaseAreRefusedAndNotCalledDamaged(t *testing.T) {
	for name, row := range map[string]struct {
		key   []byte
		value string
	}{
		"a field in a site's row": {key(nil, kindSite, 0, 0), `{"Value":{"Name":"ann","Suspended":true}}`},
		"a field in the head":     {key(nil, kindHead), fmt.Sprintf(`{"Format":%d,"Meta":{"Frozen":true}}`, format)},
		"a new kind of row":       {key(nil, 'z', 1), `{}`},
	} {
		s := open(t, newFS())
		saveAt(s, 5)
		check(s.db.Set(row.key, []byte(row.value), pebble.NoSync))
		if _, _, err := s.Load(); !errors.Is(err, strictjson.ErrNotUnderstood) || errors.Is(err, ErrDamaged) {
			t.Errorf("%s: got the error %v", name, err)
		}
	}
}
