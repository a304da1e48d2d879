package uploader

import (
	"encoding/json"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
)

// bothClients is the table to which the Python client is held too.
type bothClients struct {
	Constants map[string]float64
	Backlogs  []struct {
		Told         int
		MostInFlight int `json:"most_in_flight"`
	}
	Limits []struct {
		What         string
		Answers      []wire.Answer
		Times, About int
		EveryS       float64 `json:"every_s"`
		RoundTripS   float64 `json:"round_trip_s"`
		BytesPerS    float64 `json:"bytes_per_s"`
	}
}

func loadBothClients(t *testing.T) (both bothClients) {
	text, err := os.ReadFile("testdata/both-clients.json")
	if err == nil {
		err = json.Unmarshal(text, &both)
	}
	if err != nil {
		t.Fatal(err)
	}
	return both
}

func TestBothClientsHaveTheSameConstants(t *testing.T) {
	own := map[string]float64{
		"default_window": defaultWindow, "most_carried": mostCarried,
		"silence_s": client.SilenceTimeout.Seconds(), "longest_pulsing_s": longestPulsing.Seconds(),
		"free_moves": freeMoves, "move_every_s": moveEvery.Seconds(),
		"first_away_s": awayFromHome.Seconds(), "longest_away_s": longestAway.Seconds(),
		"standby_after_bytes": standbyAfterBytes, "idle_lasts_s": idleLasts.Seconds(),
	}
	if diff := cmp.Diff(loadBothClients(t).Constants, own); diff != "" {
		t.Error(diff)
	}
}

// The Python client does not know its link's speed, so its limit may differ by one in twenty.
func TestBothClientsAddTheSameToAWindow(t *testing.T) {
	seconds := func(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
	for _, c := range loadBothClients(t).Limits {
		w := window{path: Path{BytesPerS: c.BytesPerS, RTT: seconds(c.RoundTripS)}, frameBytes: 7000}
		for i, a := range slices.Repeat(c.Answers, c.Times) {
			w.hear(&a, time.Unix(0, 0).Add(seconds(float64(i)*c.EveryS)))
		}
		if w.limit() != c.About {
			t.Errorf("%s: the limit is %d, and not %d", c.What, w.limit(), c.About)
		}
	}
}
