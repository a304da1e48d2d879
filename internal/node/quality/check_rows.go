package quality

import (
	"bytes"
	"slices"

	"github.com/lanternway/logitx/internal/consensus/scoring"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// An AuditLoad is a request to change an audit, with what it takes to test it once the state has been let go.
type AuditLoad struct {
	request    *wire.AuditRequest
	classes    []string
	validation *exchange.ValidationSet
}

// NewAuditLoad refuses a request that is malformed, or has neither check rows nor the operator's word.
func NewAuditLoad(e *exchange.Exchange, r *wire.AuditRequest) (*AuditLoad, *wire.Refusal) {
	if refusal := e.CheckAuditChange(&r.AuditChange); refusal != nil {
		return nil, refusal
	}
	for _, class := range r.Confirmed {
		if !slices.Contains(e.Classes, class) {
			return nil, wire.Refuse(wire.NotFound, "exchange %s has no class %.80q to confirm", e.Name, class)
		}
	}
	switch {
	case r.Clear && r.CheckRows != nil:
		return nil, wire.Refuse(wire.Malformed, "check rows cannot come with clear")
	case r.CheckRows != nil:
		if refusal := checkShape(e, r.CheckRows); refusal != nil {
			return nil, refusal
		}
	case !r.Clear && !r.Unchecked:
		refusal := wire.Refuse(wire.Malformed, "the labels come with no check rows, so nothing shows that they belong to their items and classes; wrong ones would mute sound sites")
		refusal.Next = `label a table from "logitx exchange audit draw" of release 0.4 or later; or, if you have made sure of these labels, load them with --unchecked`
		return nil, refusal
	}
	return &AuditLoad{r, e.Classes, e.TestedValidation()}, nil
}

func checkShape(e *exchange.Exchange, rows *wire.CheckRows) *wire.Refusal {
	if rows.ValidationSet != e.Validation.Name {
		refusal := wire.Refuse(wire.Conflict, "the check rows are of the validation set %.80q, and exchange %s now has %s", rows.ValidationSet, e.Name, e.Validation.Name)
		refusal.Next = "run the command again"
		return refusal
	}
	impossible := func(label byte) bool { return label > 1 && label != wire.NotLabelled }
	if len(rows.Items) == 0 || len(rows.Labels) != len(rows.Items)*len(e.Classes) || slices.ContainsFunc(rows.Labels, impossible) {
		return wire.Refuse(wire.Malformed, "check rows have a 0, a 1 or %d for each class and item", wire.NotLabelled)
	}
	size := uint64(e.ValidationShape().Items)
	for i, item := range rows.Items {
		if item >= size || i > 0 && item <= rows.Items[i-1] {
			return wire.Refuse(wire.Malformed, "the items of check rows are numbers below %d, in rising order", size)
		}
	}
	return nil
}

// Test gives the change that may enter the ledger, which is nil if no column is left.
func (l *AuditLoad) Test() (*wire.AuditChange, []wire.LeftOutColumn) {
	r := l.request
	if r.CheckRows == nil {
		return &r.AuditChange, nil
	}
	leftOut := scoring.CheckColumns(l.classes, l.validation.Labels, r)
	columns := slices.Collect(slices.Chunk(r.Labels, len(r.Items)))
	for _, column := range leftOut {
		columns[slices.Index(l.classes, column.Class)] = bytes.Repeat([]byte{wire.NotLabelled}, len(r.Items))
	}

	change, kept := new(wire.AuditChange), make([][]byte, len(columns))
	for row, item := range r.Items {
		if slices.ContainsFunc(columns, func(column []byte) bool { return column[row] != wire.NotLabelled }) {
			change.Items = append(change.Items, item)
			for class, column := range columns {
				kept[class] = append(kept[class], column[row])
			}
		}
	}
	if len(change.Items) == 0 {
		return nil, leftOut
	}
	change.Labels = slices.Concat(kept...)
	return change, leftOut
}
