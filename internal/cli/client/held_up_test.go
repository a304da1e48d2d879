package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

func TestAfterAnElectionASiteWaitsNoLongerForANodeThatHasTurnedSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, err := New(wire.Credentials{Addresses: []string{"https://a.invalid", "https://b.invalid"}}, Options{})
		if err != nil {
			t.Fatal(err)
		}
		s := &stream{Uploader: c.NewUploader(UploaderOptions{Exchange: "x"}), conn: new(conn)}
		for slowNodes, want := range []time.Duration{nodeTime, 0, nodeTime} {
			for node := range slowNodes {
				c.noteSlow(node)
			}
			began := time.Now()
			s.awaitAnswers(t.Context(), nodeTime)
			if got := time.Since(began); got != want {
				t.Errorf("with %d slow nodes the site waited %v, not %v", slowNodes, got, want)
			}
		}
	})
}
