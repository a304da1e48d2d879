package api

import (
	"cmp"
	"net/http"
	"strconv"
	"strings"
	"sync"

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
	return describe(a, w, c, (*exchange.Exchange).Describe)
}

func (a *API) generation(w http.ResponseWriter, _ *http.Request, c node.Caller) error {
	return describe(a, w, c, (*exchange.Exchange).Clock)
}

func (a *API) shards(w http.ResponseWriter, _ *http.Request, c node.Caller) error {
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
	return q, nil
}

var versionBuffers = sync.Pool{New: func() any { return new([]byte) }}

func (a *API) version(w http.ResponseWriter, r *http.Request, c node.Caller) error {
	q, err := parseQuery(r)
	if err != nil {
		return err
	}
	etag := func(number uint64) string {
		return `"` + strconv.FormatUint(number, 10) + "-" + q.Labels.String() + "-" + strconv.FormatBool(q.List) + `"`
	}
	if had := r.Header.Get("If-None-Match"); had != "" {
		q.Has = func(number uint64) bool { return strings.Contains(had, etag(number)) }
	}
	var sendErr error
	err = a.node.Version(c, q, func(v *wire.Version) {
		a.node.Recent.Read()
		w.Header()["Etag"], w.Header()["Vary"] = []string{etag(v.Number)}, []string{"Accept"}
		switch {
		case q.Has != nil && q.Has(v.Number):
			w.WriteHeader(http.StatusNotModified)
		case strings.Contains(r.Header.Get("Accept"), wire.MediaVersion):
			buf := versionBuffers.Get().(*[]byte)
			*buf = wire.AppendVersion((*buf)[:0], v)
			send(w, http.StatusOK, wire.MediaVersion, *buf)
			versionBuffers.Put(buf)
		default:
			j, err := v.JSON(c.Of)
			sendErr = reply(w, j, err)
		}
	})
	return cmp.Or(err, sendErr)
}

func (a *API) fate(w http.ResponseWriter, r *http.Request, c node.Caller) error {
	id, err := wire.ParseReceiptID(r.PathValue("id"))
	if err != nil {
		return err
	}
	fate, err := a.node.Fate(c, id)
	return reply(w, fate, err)
}

func (a *API) content(w http.ResponseWriter, r *http.Request, c node.Caller) error {
	id, err := wire.ParseReceiptID(r.PathValue("id"))
	if err != nil {
		return err
	}
	content, err := a.node.Content(c, id)
	if err == nil {
		send(w, http.StatusOK, "application/octet-stream", content)
	}
	return err
}
