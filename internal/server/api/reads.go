package api

import (
	"cmp"
	"net/http"
	"strconv"
	"strings"
	"sync"

	"github.com/lanternway/logitx/internal/base/sched"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/wire"
)

// describe replies with what f makes of the caller's exchange as it is now.
func describe[T any](a *API, w http.ResponseWriter, c node.Caller, f func(*exchange.Exchange) T) error {
	var v T
	err := a.node.Read(c, func(e *exchange.Exchange) error { v = f(e); return nil })
	return reply(w, v, err)
}

func (a *API) exchange(w http.ResponseWriter, _ *http.Request, c node.Caller) error {
	return describe(a, w, c, func(e *exchange.Exchange) wire.Exchange {
		described := e.Describe()
		described.AuditMutes = e.AuditMutes()
		described.Withdrawn = e.WithdrawnSites()
		described.Exclusions = e.Exclusions()
		return described
	})
}

func (a *API) generation(w http.ResponseWriter, _ *http.Request, c node.Caller) error {
	return describe(a, w, c, (*exchange.Exchange).Clock)
}

func (a *API) shards(w http.ResponseWriter, _ *http.Request, c node.Caller) error {
	if err := a.reserveForShards(w, c, bytesPerShardNumber); err != nil {
		return err
	}
	shards, err := a.node.Shards(c)
	return reply(w, shards, err)
}

func parseQuery(r *http.Request) (q node.Query, err error) {
	shard, err := pathNumber(r, "shard", 32)
	if err != nil {
		return q, err
	}
	q = node.Query{Shard: uint32(shard), Labels: wire.ExactLabels}
	if r.PathValue("number") != "" {
		q.Labels, q.List = wire.NoLabels, true
		if q.Number, err = pathNumber(r, "number", 64); err != nil {
			return q, err
		} else if q.Number == 0 {
			return q, wire.Refuse(wire.NoVersion, "versions are numbered from 1")
		}
	}
	params := r.URL.Query()
	if params.Has("labels") {
		if q.Labels, err = wire.ParseLabelForm(params.Get("labels")); err != nil {
			return q, err
		}
	}
	if params.Has("list") {
		if q.List, err = strconv.ParseBool(params.Get("list")); err != nil {
			return q, wire.Refuse(wire.Malformed, "list=%.40q; use true or false", params.Get("list"))
		}
	}
	if params.Has("since") {
		q.Since, err = strconv.ParseUint(params.Get("since"), 10, 64)
		if err != nil || !q.List || q.Number != 0 {
			return q, wire.Refuse(wire.Malformed, "since=%.40q; it takes a version's number or 0, and goes with the list of the newest version", params.Get("since"))
		}
		q.AsChanges = true
	}
	return q, nil
}

// usualAnswer has room for the labels of a usual shard and a list of a few hundred. Memory that has just been used is
// still in the processor's cache, where new memory must be fetched, cleared and collected.
type usualAnswer [32 << 10]byte

var usualAnswers = sync.Pool{New: func() any { return new(usualAnswer) }}

func roomForAnswer(size int) []byte {
	if most := len(usualAnswer{}); size > most || size < most/3 {
		return make([]byte, 0, size)
	}
	return usualAnswers.Get().(*usualAnswer)[:0]
}

func (a *API) version(w http.ResponseWriter, r *http.Request, c node.Caller) error {
	q, err := parseQuery(r)
	if err != nil {
		return err
	}
	form := "-" + q.Labels.String() + "-" + strconv.FormatBool(q.List)
	if q.List && !c.Role.SeesUploads() && c.Admin == nil {
		form += "-" + string(c.Role) + strconv.FormatUint(uint64(c.ID), 10) // its list may differ from another caller's
	}
	etag := func(number uint64) string { return `"` + strconv.FormatUint(number, 10) + form + `"` }
	if had := r.Header.Get("If-None-Match"); had != "" {
		q.Has = func(number uint64) bool { return strings.Contains(had, etag(number)) }
	}
	binary := strings.Contains(r.Header.Get("Accept"), wire.MediaVersion)
	q.AsChanges = q.AsChanges && binary // JSON has only whole lists
	q.Reserve = func(shape wire.Shape, receipts int) error {
		if binary {
			return reserve(w, versionBytes(q, shape, receipts))
		}
		return reserve(w, versionBytes(q, shape, receipts)+versionJSONBytes(q, shape, receipts))
	}
	// The answer is sent only after the read has ended, so that a slow reader keeps nothing but its bytes in memory.
	var number uint64
	var encoded []byte
	var described wire.VersionJSON
	var encodeErr error
	barrier, err := a.node.AdmitRead(c)
	if err != nil {
		return err
	}
	encode := func(v *wire.Version) {
		a.node.Recent.Read()
		number = v.Number
		switch {
		case q.Has != nil && q.Has(number):
		case binary:
			size := v.EncodedBytes()
			encodeErr = reserve(w, size)
			if encodeErr == nil {
				encoded = wire.AppendVersion(roomForAnswer(size), v)
			}
		default:
			encodeErr = reserve(w, versionBytes(q, v.Shape, v.Receipts)+versionJSONBytes(q, v.Shape, v.Receipts))
			if encodeErr == nil {
				described, encodeErr = v.JSON(c.Of)
			}
		}
	}
	if binary {
		q.Relayed = func(relayedNumber uint64, version []byte) {
			a.node.Recent.Read()
			number, encoded = relayedNumber, version
		}
	}
	q.Request = r.Context()
	q.Permit = a.node.ReadPermit(r.Context(), c)
	err = a.node.Version(barrier, c, q, encode)
	if err = cmp.Or(err, encodeErr); err != nil {
		return err
	}
	w.Header()["Etag"] = []string{etag(number)}
	w.Header()["Vary"] = []string{"Accept"}
	switch {
	case q.Has != nil && q.Has(number):
		w.WriteHeader(http.StatusNotModified)
		return nil
	case binary:
		if cap(encoded) == len(usualAnswer{}) {
			defer usualAnswers.Put((*usualAnswer)(encoded[:cap(encoded)]))
		}
		return send(w, wire.MediaVersion, encoded)
	}
	return reply(w, described, nil)
}

// reserveForPeer is a node.ReadMemory.
func (a *API) reserveForPeer(account sched.Caller, q node.Query) (reserve func(wire.Shape, int) error, release func()) {
	memory := a.memory.Reserve(account)
	return func(shape wire.Shape, receipts int) error {
		if refusal := memory.Resize(versionBytes(q, shape, receipts)); refusal != nil {
			return refusal
		}
		return nil
	}, memory.Release
}

func (a *API) receiptStatus(w http.ResponseWriter, r *http.Request, c node.Caller) error {
	id, err := wire.ParseReceiptID(r.PathValue("id"))
	if err != nil {
		return err
	}
	receiptStatus, err := a.node.ReceiptStatus(c, id)
	return reply(w, receiptStatus, err)
}

func (a *API) content(w http.ResponseWriter, r *http.Request, c node.Caller) error {
	id, err := wire.ParseReceiptID(r.PathValue("id"))
	if err != nil {
		return err
	}
	config, err := a.node.ExchangeConfig(c)
	if err != nil {
		return err
	}
	if err := reserve(w, config.Shape().ContentBytes()); err != nil {
		return err
	}
	content, err := a.node.Content(c, id)
	if err != nil {
		return err
	}
	return send(w, "application/octet-stream", content)
}
