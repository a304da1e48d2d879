package load

import (
	"encoding/csv"
	"io"
	"strconv"
	"time"
)

// WriteWaits writes a row of CSV for each followed upload and each read by a reader, in a finished run.
// The rows show when in the run the waits were long, and those of several load machines can be joined.
func (l *Load) WriteWaits(to io.Writer) error {
	seconds := func(s float64) string { return strconv.FormatFloat(s, 'f', 4, 64) }
	out := csv.NewWriter(to)
	row := func(kind, shard, node string, due time.Duration, receipt string, w Wait) {
		_ = out.Write([]string{kind, shard, node, seconds(due.Seconds()), receipt, seconds(w.S), strconv.Itoa(w.Weight)}) // Error has it
	}
	_ = out.Write([]string{"group", "shard", "node", "due_s", "receipt_s", "wait_s", "weight"})
	for _, s := range l.auditor.samples {
		receipt := seconds((s.receipted - s.due).Seconds())
		row(s.site.group.Name, strconv.Itoa(int(s.Shard)), strconv.Itoa(s.node+1), s.due, receipt, waited(s.due, s.readable, s.weight))
	}
	for _, r := range l.readers {
		for i, w := range r.waits {
			row("readers", "", "", r.dues[i], "", w)
		}
	}
	out.Flush()
	return out.Error()
}
