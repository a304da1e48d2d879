package api

import (
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/wire"
)

// support says who stands behind each class of many versions. A reader names the versions whose labels it holds,
// since the newest may be others by now.
func (a *API) support(w http.ResponseWriter, r *http.Request, c node.Caller) error {
	queries, err := parseSupportQueries(r.URL.Query())
	if err != nil {
		return err
	}
	barrier, err := a.node.AdmitRead(c)
	if err != nil {
		return err
	}
	config, err := a.node.ExchangeConfigAfter(barrier, c)
	if err != nil {
		return err
	}
	const compressorBytes = 1 << 20
	const copiesOfAnswer = 10 // as counts, as bytes, and compressed
	classes := len(config.Classes)
	answerBytes := compressorBytes + copiesOfAnswer*len(queries)*wire.SupportBytes(classes)
	if err := reserve(w, answerBytes); err != nil {
		return err
	}
	permit := a.node.ReadPermit(r.Context(), c)
	found := make([]wire.Support, len(queries))
	for i, q := range queries {
		q.Permit = permit
		q.Reserve = func(shape wire.Shape, receipts int) error {
			return reserve(w, answerBytes+versionBytes(q, shape, receipts))
		}
		if found[i], err = a.node.Support(barrier, c, q); err != nil {
			return err
		}
		classes = max(classes, len(found[i].Classes)) // some may have been appended since
	}
	return send(w, wire.MediaSupport, wire.EncodeSupport(classes, found))
}

func parseSupportQueries(params url.Values) ([]node.Query, error) {
	shards := strings.Split(params.Get("shards"), ",")
	if len(shards) > wire.MaxSupportShards {
		return nil, wire.Refuse(wire.TooLarge, "%d shards; the limit is %d", len(shards), wire.MaxSupportShards).With("limit", wire.MaxSupportShards)
	}
	queries := make([]node.Query, len(shards))
	for i, field := range shards {
		shard, err := strconv.ParseUint(field, 10, 32)
		if err != nil {
			return nil, wire.Refuse(wire.Malformed, "shards must be numbers with commas between them, unlike %.40q", field)
		}
		queries[i] = node.Query{Shard: uint32(shard), Labels: wire.NoLabels}
	}
	if !params.Has("versions") {
		return queries, nil
	}
	versions := strings.Split(params.Get("versions"), ",")
	if len(versions) != len(shards) {
		return nil, wire.Refuse(wire.Malformed, "there are %d versions for %d shards", len(versions), len(shards))
	}
	for i, field := range versions {
		number, err := strconv.ParseUint(field, 10, 64)
		if err != nil || number == 0 {
			return nil, wire.Refuse(wire.Malformed, "versions must be numbers from 1 with commas between them, unlike %.40q", field)
		}
		queries[i].Number = number
	}
	return queries, nil
}
