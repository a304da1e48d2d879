package state

import (
	"encoding/json"
	"fmt"

	"github.com/lanternway/logitx/internal/base/strictjson"
	"github.com/lanternway/logitx/internal/exchange"
)

// This file has all that reads the rows of a release from before level 0. They arrive only in backups, and are
// converted as they are restored. Rows of level 0 need no conversion: later levels only add to them.

// formatBeforeLevels is that of commit 33f31e5. Neither its archived rows nor its head have checksums.
// Its other rows lack only fields that may be empty.
const formatBeforeLevels = 4

// convertRow gives the value of such a row in the present format.
func (p *rowReader) convertRow(k, v []byte) ([]byte, error) {
	switch k[0] {
	case kindArchived:
		if len(k) <= siteKeyBytes {
			return nil, errMalformed
		}
		r, err := p.read(be.Uint32(k[1:]), be.Uint32(k[volumeKeyBytes:]), be.Uint32(k[volumeKeyBytes+4:]), v)
		return appendArchived(nil, new(exchange.NewArchived(bucketOf(k), r))), err
	case kindHead:
		var h head
		if err := strictjson.Unmarshal(v, &h); err != nil {
			return nil, fmt.Errorf("the head of the saved state: %w", err)
		}
		h.Format = format
		h.Meta.KeepVersionsUntrimmed()
		return json.Marshal(h)
	}
	return v, nil
}
