package client

import (
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

func TestOnlyANodeThatKnowsLogBackupsCanSayThatAnActIsSaved(t *testing.T) {
	noRoute := wire.Refuse(wire.NotFound, `there is no route GET "/v1/log/saved"`)
	for name, c := range map[string]struct {
		earlierNodes  int
		isNoted, want bool
	}{
		"one earlier node":                    {1, true, true},
		"one earlier node, and no act sent":   {1, false, true},
		"only earlier nodes":                  {3, true, false},
		"only earlier nodes, and no act sent": {3, false, true},
	} {
		var askedEarlier, saidSaved atomic.Bool
		cluster := fakeCluster{onRequest: func(node int, _ *http.Request) *wire.Refusal {
			if node < c.earlierNodes {
				askedEarlier.Store(true)
				return noRoute
			}
			if !askedEarlier.Load() {
				return wire.Refuse(wire.Unavailable, "not yet")
			}
			saidSaved.Store(true)
			return nil
		}}
		u := &Unsaved{asker: cluster.start(t)}
		if c.isNoted {
			u.queries = []string{"history=0&acts=9"}
		}
		err := u.Await(t.Context(), time.Minute, true)
		if (err == nil) != c.want || err != nil && !errors.Is(err, ErrUnsaved) || saidSaved.Load() != (c.earlierNodes < 3) {
			t.Errorf("with %s it got %v, and whether a node has said that the act is saved is %v", name, err, saidSaved.Load())
		}
	}
}
