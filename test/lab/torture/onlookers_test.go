package torture

import (
	"strings"
	"testing"
	"time"
)

func TestSightingsAreJudgedAcrossAnOverride(t *testing.T) {
	const overriddenAt, newIncarnation = 10, 1 << 22
	read := func(at int64, version, revision uint64) sighting {
		return sighting{began: time.Unix(at, 0), ended: time.Unix(at, 1), version: version, revision: revision}
	}
	receipt := func(at int64, version, revision uint64) sighting {
		s := read(at, version, revision)
		s.receipt = true
		return s
	}
	for breach, after := range map[string][]sighting{
		"":             {read(11, newIncarnation, 4), receipt(12, newIncarnation+1, 7), read(13, newIncarnation+1, 7)},
		"two meanings": {read(11, 5, 7)},
		"not above":    {receipt(11, 3, 7)},
		"fallen:":      {read(11, 4, 4)},
		"has fallen":   {receipt(11, newIncarnation+1, 7), read(12, 5, 5)},
	} {
		err := judgeSightings(append([]sighting{receipt(1, 4, 4), receipt(2, 5, 5)}, after...), time.Unix(overriddenAt, 0))
		if (err == nil) != (breach == "") || err != nil && !strings.Contains(err.Error(), breach) {
			t.Errorf("want %q, got %v", breach, err)
		}
	}
}
