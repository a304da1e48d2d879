package client

import (
	"context"
	"encoding/json"
	"io"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

// EachLost is Lost for an answer that may not fit in memory. It gives one site's receipts at a time, and no site's twice,
// even if the answer has to begin again. It limits only how long the cluster may be silent or refuse.
func (c *Client) EachLost(ctx context.Context, exchange string, idleTimeout time.Duration, give func([]wire.ReceiptStatus) error) error {
	isGiven := map[string]bool{}
	return c.Download(ctx, ExchangePath(exchange)+"/lost", idleTimeout, func(body io.Reader) error {
		d := json.NewDecoder(body)
		if err := expectTokens(d, json.Delim('{'), "receipts", json.Delim('[')); err != nil {
			return err
		}
		var ofSite []wire.ReceiptStatus
		endSite := func() error {
			receipts := ofSite
			ofSite = nil
			if len(receipts) == 0 || isGiven[receipts[0].Site] {
				return nil
			}
			isGiven[receipts[0].Site] = true
			return give(receipts)
		}
		for d.More() {
			var r wire.ReceiptStatus
			if err := d.Decode(&r); err != nil {
				return err
			}
			if len(ofSite) > 0 && r.Site != ofSite[0].Site {
				if err := endSite(); err != nil {
					return err
				}
			}
			ofSite = append(ofSite, r)
		}
		if err := expectTokens(d, json.Delim(']')); err != nil {
			return err
		}
		return endSite()
	})
}

func expectTokens(d *json.Decoder, tokens ...json.Token) error {
	for _, want := range tokens {
		got, err := d.Token()
		if err != nil {
			return err
		}
		if got != want {
			return Garbledf("the list of lost uploads has %.50v in place of %v", got, want)
		}
	}
	return nil
}
