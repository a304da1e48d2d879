package audit

import (
	crand "crypto/rand"
	"encoding/csv"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"unicode"

	"github.com/lanternway/logitx/internal/cli/labels"
	"github.com/lanternway/logitx/internal/wire"
)

// A clinic with 100 shards needs four items on each, so an exchange with fewer shards gets more on each.
const (
	usualPerShard = 4
	fewestItems   = 400
)

// UsualPerShard is how many items of each shard are drawn unless the operator says otherwise.
func (r Reference) UsualPerShard() int {
	shards := int(r.Shards)
	return min(max(usualPerShard, (fewestItems+shards-1)/shards), int(r.ItemsPerShard))
}

// Draw picks so many items of each shard, in a way that nobody can repeat, and puts the check rows among them at random.
// It gives one item of every shard before a second of any, so that whatever part is labelled first is spread over the shards.
func (r Reference) Draw(perShard int, check wire.CheckRows) ([]Row, error) {
	shards, size := int(r.Shards), int(r.ItemsPerShard)
	if most := min(size, wire.MaxAuditItemsPerShard, wire.MaxAuditLabels/len(r.Classes)/shards); perShard < 1 || perShard > most {
		return nil, fmt.Errorf("an audit of exchange %s can have 1 to %d items of each shard, not %d", r.Name, most, perShard)
	}
	if check.ValidationSet != r.ValidationSet {
		return nil, fmt.Errorf("the validation set of exchange %s has just been replaced\nNext: run the command again", r.Name)
	}
	var seed [32]byte
	crand.Read(seed[:])
	random := rand.New(rand.NewChaCha8(seed))
	drawn := slices.DeleteFunc(random.Perm(shards), func(shard int) bool {
		_, isListed := slices.BinarySearch(r.DrawnShards, uint32(shard))
		return r.DrawnShards != nil && !isListed
	})
	items := make([]Row, perShard*len(drawn))
	for place, shard := range drawn {
		for round, row := range random.Perm(size)[:perShard] {
			items[round*len(drawn)+place] = Row(shard)*Row(size) + Row(row)
		}
	}

	var rows []Row
	for _, pick := range random.Perm(len(check.Items) + len(items)) {
		if pick < len(check.Items) {
			rows = append(rows, r.firstCheckRow()+Row(check.Items[pick]))
		} else {
			rows = append(rows, items[0])
			items = items[1:]
		}
	}
	return rows, nil
}

// Names gives the path or the number of each row's item.
func (r Reference) Names(rows []Row) (names []string) {
	for _, row := range rows {
		names = append(names, r.name(row))
	}
	return names
}

// WriteTable writes a row for each name, with an empty cell for each class.
func (r Reference) WriteTable(w io.Writer, names []string) error {
	const byteOrderMark = "\uFEFF" // without which Excel misreads names that are not ASCII
	row := []string{labels.ItemColumn}
	if r.Files != nil {
		row[0] = labels.FileColumn
	}
	for _, class := range r.Classes {
		row = append(row, asText(class, "'"))
	}
	if strings.ContainsFunc(strings.Join(slices.Concat(row, names), ""), func(c rune) bool { return c > unicode.MaxASCII }) {
		if _, err := io.WriteString(w, byteOrderMark); err != nil {
			return err
		}
	}
	table := csv.NewWriter(w)
	_ = table.Write(row) // Error reports the first failure
	clear(row)
	for _, name := range names {
		row[0] = asText(name, "./")
		_ = table.Write(row)
	}
	table.Flush()
	return table.Error()
}

// asText puts a harmless prefix before a name that a spreadsheet would take for a formula.
func asText(name, prefix string) string {
	if strings.IndexAny(name, "=+-@\t\r") == 0 {
		return prefix + name
	}
	return name
}
