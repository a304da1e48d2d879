package api

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"net/http"
	"slices"

	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/wire"
)

// receiptLists names the receipts of many versions in a few bytes each. A whole list takes 70, which a clinic that
// keeps those of every model could not afford.
func (a *API) receiptLists(w http.ResponseWriter, r *http.Request, c node.Caller) error {
	queries, err := parseSupportQueries(r.URL.Query())
	if err != nil {
		return err
	}
	if len(queries) > wire.MaxReceiptLists {
		return wire.Refuse(wire.TooLarge, "%d shards; the limit is %d", len(queries), wire.MaxReceiptLists).With("limit", wire.MaxReceiptLists)
	}
	barrier, err := a.node.AdmitRead(c)
	if err != nil {
		return err
	}
	const compressorBytes = 1 << 20
	const bytesPerReceipt = 128 // as numbers, as JSON and compressed, with its share of the names
	answerBytes := compressorBytes
	permit := a.node.ReadPermit(r.Context(), c)
	var lists wire.ReceiptLists
	for _, q := range queries {
		q.List = true
		q.Permit = permit
		q.Reserve = func(shape wire.Shape, receipts int) error {
			return reserve(w, answerBytes+receipts*bytesPerReceipt+versionBytes(q, shape, receipts))
		}
		err := a.node.Version(barrier, c, q, func(v *wire.Version) {
			list := slices.Values(v.List)
			if v.Shared != nil {
				list = v.Shared.Receipts()
			}
			lists.Add(v.Number, list)
			answerBytes += v.Receipts * bytesPerReceipt
		})
		if wire.IsRefusal(err, wire.NoVersion) || wire.IsRefusal(err, wire.TooOld) {
			lists.Lists = append(lists.Lists, nil)
		} else if err != nil {
			return err
		}
	}
	if err := reserve(w, answerBytes); err != nil {
		return err
	}
	var body bytes.Buffer
	compressor := gzip.NewWriter(&body)
	if err := errors.Join(json.NewEncoder(compressor).Encode(lists), compressor.Close()); err != nil {
		return err
	}
	return send(w, "application/gzip", body.Bytes())
}
