package api

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"

	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/server/admission"
	"github.com/lanternway/logitx/internal/wire"
)

// bufferBytes is the node's budget for buffered answers and request bodies. One token's share, a third of it, holds
// fifteen of the largest answers of labels, and a student in Python asks for eight at a time.
const bufferBytes = 96 << 20

// response is the http.ResponseWriter that every route is given. It carries the request's reservation of memory.
//
// A request reserves an estimate before it builds anything large. When its answer is ready, send replaces the estimate
// with the answer's size, since that is all that a slow reader keeps in memory.
type response struct {
	http.ResponseWriter
	api    *API
	caller node.Caller
	memory admission.Reservation
	// advisesAll may be nil.
	advisesAll func() bool
	request    context.Context
	turn       admission.Turn
	// isRead is true for a read of an exchange, for which no receipt waits.
	isRead bool
}

func (w *response) holdTurn() error { return w.turn.Hold(w.request, w.api.node.Contact) }

// giveWay waits until it is the request's turn, and a congested link has room for so many bytes of the answer.
// It fails once the caller has gone.
func giveWay(w http.ResponseWriter, bytes int) error {
	// A site asks for the generation, and the like, before it uploads.
	const smallBytes = 4 << 10
	r, routed := w.(*response)
	if !routed || bytes < smallBytes {
		return nil
	}
	if err := r.holdTurn(); err != nil || !r.isRead {
		return err
	}
	return r.api.node.Health.GiveWay(r.request, r.caller.Account(), bytes)
}

// Unwrap is for http.ResponseController.
func (w *response) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// reserve sets how much memory a request may hold, or returns a refusal that can be retried.
func reserve(w http.ResponseWriter, bytes int) error {
	r := w.(*response)
	return r.api.resize(&r.memory, r.caller, bytes)
}

func (a *API) resize(memory *admission.Reservation, c node.Caller, bytes int) error {
	return a.noteHit(c, memory.Resize(bytes))
}

func (a *API) noteHit(c node.Caller, refusal *wire.Refusal) error {
	if refusal == nil {
		return nil
	}
	a.MemoryHits.Add(string(c.Role) + " " + c.Name)
	return refusal
}

// placeToWait finds a place for what has to wait for the caller's link. Either memory then covers memoryBytes,
// or it is empty and there is a spill for diskBytes.
func (a *API) placeToWait(memory *admission.Reservation, c node.Caller, memoryBytes, diskBytes int) (*admission.Spill, error) {
	if memory.Resize(memoryBytes) == nil && memory.MayWait() {
		return nil, nil
	}
	if spill := a.Spills.Open(c.Account(), diskBytes); spill != nil {
		memory.Release()
		return spill, nil
	}
	if err := a.resize(memory, c, memoryBytes); err != nil {
		return nil, err
	}
	return nil, a.noteHit(c, memory.MustWait())
}

func placeToWait(w http.ResponseWriter, memoryBytes, diskBytes int) (*admission.Spill, error) {
	r := w.(*response)
	return r.api.placeToWait(&r.memory, r.caller, memoryBytes, diskBytes)
}

// spillAnswer moves an answer from its reservation to the disk, if it may not wait in memory. Otherwise it returns nil.
func spillAnswer(w http.ResponseWriter, body []byte) *admission.Spill {
	r := w.(*response)
	if len(body) <= pieceBytes || r.memory.MayWait() { // a socket takes one piece at once
		return nil
	}
	spill := r.api.Spills.Open(r.caller.Account(), len(body))
	if spill == nil {
		return nil
	}
	if spill.Fill(bytes.NewReader(body)) != nil {
		spill.Close()
		return nil
	}
	r.memory.Release()
	return spill
}

// refuseBody is for a body that could not be had to its end.
func refuseBody(err error) *wire.Refusal {
	if errors.Is(err, admission.ErrSpillFailed) {
		return wire.Refuse(wire.Unavailable, "this node's disk could not keep the body")
	}
	return wire.Refuse(wire.CutStream, "the body ended early: %v", err)
}

// spillFrame is for wire.FrameReader.Divert, which itself notices a frame that is cut short.
func spillFrame(spill *admission.Spill) func(io.Reader) (io.Reader, *wire.Refusal) {
	return func(rest io.Reader) (io.Reader, *wire.Refusal) {
		if err := spill.Fill(rest); errors.Is(err, admission.ErrSpillFailed) {
			return nil, refuseBody(err)
		}
		return spill, nil
	}
}

// reserveForShards reserves for an answer that may say something of every shard of the caller's exchange.
func (a *API) reserveForShards(w http.ResponseWriter, c node.Caller, bytesEach int) error {
	config, err := a.node.ExchangeConfig(c)
	if err != nil {
		return err
	}
	return reserve(w, int(config.Shards)*bytesEach)
}

// These estimate, from above, what it takes to build an answer.
const (
	// bytesPerShardNumber is a shard's entry in a list of numbers, as a value and as JSON.
	bytesPerShardNumber = 32
	// bytesPerAnswer is a receipt or a refusal, with what was looked up for it, as a value and as JSON.
	bytesPerAnswer = 768
	// bytesPerListed is a receipt in a version's list, as copied from the state, as blended and as encoded, apart from its weights.
	bytesPerListed = 360
)

// versionBytes estimates the memory that reading a version takes, with its binary form. Its blend has a budget of its own, in package readpath.
func versionBytes(q node.Query, shape wire.Shape, receipts int) int {
	const weightsPerClass = 4
	const bytesPerLabel = 8 + 2 + 2 // its sum, the label, and the label in the answer
	total := receipts * (bytesPerListed + weightsPerClass*shape.Classes)
	if q.Labels != wire.NoLabels {
		total += bytesPerLabel * shape.Values()
	}
	return total
}

// versionJSONBytes estimates what the JSON form adds to versionBytes.
func versionJSONBytes(q node.Query, shape wire.Shape, receipts int) int {
	const bytesPerNumber = 24 // as a value and as text, each in a slice that has grown
	total := 0
	if q.List {
		total += receipts * (bytesPerAnswer + 2*bytesPerNumber*shape.Classes)
	}
	if q.Labels != wire.NoLabels {
		total += bytesPerNumber * shape.Values()
	}
	return total
}

// decodedBytes estimates the memory of a JSON body while it is decoded and answered. Length alone would be a poor guide,
// because the three bytes "{}," make a whole element of a list.
func decodedBytes(body []byte) int {
	const copies = 4 // the body, the decoder's buffer with its room to grow, and the strings
	const bytesPerElement = 16
	return copies*len(body) + bytesPerElement*bytes.Count(body, []byte(",")) + bytesPerAnswer*bytes.Count(body, []byte("{"))
}
