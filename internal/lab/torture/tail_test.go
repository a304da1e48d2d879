package torture

import (
	"errors"
	"testing"
	"time"
)

func TestNoOtherBreachPassesForARenumberedTail(t *testing.T) {
	const newHistory = 1 << 40
	at := func(s int64) time.Time { return time.Unix(s, 0) }
	overriding, overridden := at(10), at(12)
	read := func(s int64, version, revision uint64) sighting {
		return sighting{began: at(s), ended: at(s).Add(time.Millisecond), version: version, revision: revision}
	}
	receipt := func(s int64, version, revision uint64) sighting {
		seen := read(s, version, revision)
		seen.receipt = true
		return seen
	}
	tail := []sighting{receipt(1, 4, 11), read(13, 4, 10)}
	if err := judgeOverride(tail, overriding, overridden); !errors.Is(err, errTailRenumbered) {
		t.Errorf("the tail alone gave %v", err)
	}
	for name, more := range map[string][]sighting{
		"a lost number is issued again":      {receipt(2, 5, 12), receipt(14, 5, 20)},
		"a fall to the old history":          {read(14, newHistory, 20), read(15, 4, 10)},
		"nodes differ after the override":    {read(14, 4, 11)},
		"nodes differed before the override": {read(2, 4, 9)},
	} {
		if err := judgeOverride(append(more, tail...), overriding, overridden); err == nil || errors.Is(err, errTailRenumbered) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
