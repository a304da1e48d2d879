package uploader

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
)

func TestAfterAnElectionASiteWaitsNoLongerForANodeThatHasTurnedSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, err := client.New(wire.Credentials{Addresses: []string{"https://a.invalid", "https://b.invalid"}}, client.Options{})
		if err != nil {
			t.Fatal(err)
		}
		s := &stream{Uploader: New(c, Options{Exchange: "x"}), conn: new(conn)}
		for slowNodes, want := range []time.Duration{nodeTime, 0, nodeTime} {
			for node := range slowNodes {
				c.NoteSlow(node)
			}
			began := time.Now()
			s.awaitAnswers(t.Context(), nodeTime)
			if got := time.Since(began); got != want {
				t.Errorf("with %d slow nodes the site waited %v, not %v", slowNodes, got, want)
			}
		}
	})
}
