// Package audit draws the reference items that an operator has labelled in secret, and reads their labels back.
package audit

import (
	crand "crypto/rand"
	"encoding/csv"
	"fmt"
	"io"
	"math/rand/v2"
	"strconv"
	"strings"
	"unicode"

	"github.com/lanternway/logitx/internal/cli/labels"
	"github.com/lanternway/logitx/internal/cli/manifest"
	"github.com/lanternway/logitx/internal/wire"
)

// A clinic with 100 shards needs four items on each, so an exchange with fewer shards gets more on each.
const (
	usualPerShard = 4
	fewestItems   = 400
)

// Reference is an exchange's reference set.
type Reference struct {
	wire.Exchange
	// Files has the path of each item. It is nil if they are known only by their numbers.
	Files []string
}

// NewReference takes the names of the items from the manifest in a folder, unless that is empty.
func NewReference(x wire.Exchange, folder string) (Reference, error) {
	r := Reference{Exchange: x}
	if folder == "" {
		return r, nil
	}
	m, err := manifest.Describe(folder)
	switch {
	case err != nil:
		return r, err
	case m.Shards != int(x.Shards) || m.ItemsPerShard != int(x.ItemsPerShard):
		return r, fmt.Errorf("the manifest has %d shards of %d items, and exchange %s has %d of %d", m.Shards, m.ItemsPerShard, x.Name, x.Shards, x.ItemsPerShard)
	case x.Manifest != wire.Digest{} && x.WholeManifest() != m.Digest:
		return r, fmt.Errorf("exchange %s is pinned to another manifest than that in %s", x.Name, folder)
	}
	r.Files, err = manifest.Items(folder)
	return r, err
}

// UsualPerShard is how many items of each shard are drawn unless the operator says otherwise.
func (r Reference) UsualPerShard() int {
	shards := int(r.Shards)
	return min(max(usualPerShard, (fewestItems+shards-1)/shards), int(r.ItemsPerShard))
}

// Draw picks so many items of each shard, in a way that nobody can repeat. It gives one of every shard before a second
// of any, so that whatever part is labelled first is spread over the shards.
func (r Reference) Draw(perShard int) ([]uint64, error) {
	shards, size := int(r.Shards), int(r.ItemsPerShard)
	if most := min(size, wire.MaxAuditItemsPerShard, wire.MaxAuditLabels/len(r.Classes)/shards); perShard < 1 || perShard > most {
		return nil, fmt.Errorf("an audit of exchange %s can have 1 to %d items of each shard, not %d", r.Name, most, perShard)
	}
	var seed [32]byte
	crand.Read(seed[:])
	random := rand.New(rand.NewChaCha8(seed))
	items := make([]uint64, perShard*shards)
	for place, shard := range random.Perm(shards) {
		for round, row := range random.Perm(size)[:perShard] {
			items[round*shards+place] = uint64(shard)*uint64(size) + uint64(row)
		}
	}
	return items, nil
}

// WriteTable writes a row for each item, with an empty cell for each class.
func (r Reference) WriteTable(w io.Writer, items []uint64) error {
	const byteOrderMark = "\uFEFF" // without which Excel misreads names that are not ASCII
	row := []string{labels.ItemColumn}
	if r.Files != nil {
		row[0] = labels.FileColumn
	}
	for _, class := range r.Classes {
		row = append(row, asText(class, "'"))
	}
	if strings.ContainsFunc(strings.Join(append(row, r.Files...), ""), func(c rune) bool { return c > unicode.MaxASCII }) {
		if _, err := io.WriteString(w, byteOrderMark); err != nil {
			return err
		}
	}
	table := csv.NewWriter(w)
	_ = table.Write(row) // Error reports the first failure
	clear(row)
	for _, item := range items {
		row[0] = strconv.FormatUint(item, 10)
		if r.Files != nil {
			row[0] = asText(r.Files[item], "./")
		}
		_ = table.Write(row)
	}
	table.Flush()
	return table.Error()
}

// ReadTable reads back a table that has been filled in. It also gives the headings that it has passed over.
func (r Reference) ReadTable(file string) (_ wire.AuditChange, ignored []string, err error) {
	numbered := uint64(r.Shards) * uint64(r.ItemsPerShard)
	return labels.Set{Classes: r.Classes, SingleLabel: r.SingleLabel, Files: r.Files, Numbered: numbered}.Read(file)
}

// asText puts a harmless prefix before a name that a spreadsheet would take for a formula.
func asText(name, prefix string) string {
	if strings.IndexAny(name, "=+-@\t\r") == 0 {
		return prefix + name
	}
	return name
}
