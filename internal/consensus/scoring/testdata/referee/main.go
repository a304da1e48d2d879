// Command referee answers contests as a node does, with no cluster. It serves python/lab/contests.py.
package main

import (
	"bytes"
	"encoding/json"
	"log"
	"os"

	"github.com/lanternway/logitx/internal/consensus/scoring"
	"github.com/lanternway/logitx/internal/wire"
)

func main() {
	in, out := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	for in.More() {
		var q struct {
			Classes, Heads int
			Labels, Frame  []byte
		}
		if err := in.Decode(&q); err != nil {
			log.Fatal(err)
		}
		shape := wire.Shape{Classes: q.Heads * q.Classes, Items: len(q.Labels) / q.Classes}
		frames := wire.NewFrameReader(bytes.NewReader(q.Frame), shape)
		frames.Next()
		frame, refusal := frames.Read(make([]byte, shape.ContentBytes()))
		if refusal != nil {
			log.Fatal(refusal)
		}
		winners := scoring.Winners(q.Labels, frame.Content.Values(shape.Classes), frame.Content.Positives(shape.Classes), q.Classes, false)
		if err := out.Encode(wire.TriageAnswer{Scored: true, Winners: winners}); err != nil {
			log.Fatal(err)
		}
	}
}
