package quality

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/consensus/scoring"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// A tableFault is a slip in a whole table, whose Items are only counted.
type tableFault func(table *wire.AuditChange) *wire.AuditChange

// table puts check rows among some audit labels, in a random order, and lets the faults befall all rows alike.
func (n *network) table(audit *wire.AuditChange, faults ...tableFault) *wire.AuditRequest {
	random, set := rand.New(rand.NewPCG(n.Seed, 0)), n.exchange().Validation
	check := &wire.CheckRows{ValidationSet: set.Name, Items: scoring.DrawCheckRows(random, set.Labels, n.Classes, 1)}
	rows := len(audit.Items) + len(check.Items)
	placeOf := random.Perm(rows)
	table := &wire.AuditChange{Items: make([]uint64, rows), Labels: make([]byte, rows*n.Classes)}
	for class := range n.Classes {
		column := slices.Clone(matrix{audit.Labels, n.Classes}.row(class))
		for _, item := range check.Items {
			column = append(column, matrix{set.Labels, n.Classes}.row(class)[item])
		}
		for row, label := range column {
			table.Labels[class*rows+placeOf[row]] = label
		}
	}
	for _, fault := range faults {
		table = fault(table)
	}

	request := &wire.AuditRequest{AuditChange: wire.AuditChange{Items: audit.Items}, CheckRows: check}
	for class := range n.Classes {
		for row, place := range placeOf {
			if label := table.Labels[class*rows+place]; row < len(audit.Items) {
				request.Labels = append(request.Labels, label)
			} else {
				check.Labels = append(check.Labels, label)
			}
		}
	}
	return request
}

// load gives the exchange such a table as a node does.
func (n *network) load(audit *wire.AuditChange, faults ...tableFault) []wire.LeftOutColumn {
	n.Helper()
	return n.loadRequest(n.table(audit, faults...))
}

func (n *network) loadRequest(request *wire.AuditRequest) []wire.LeftOutColumn {
	n.Helper()
	load, refusal := NewAuditLoad(n.exchange(), request)
	if refusal != nil {
		n.Fatal(refusal)
	}
	change, leftOut := load.Test()
	if change != nil {
		n.administer(exchange.AdminOp{Audit: change})
	}
	return leftOut
}

func (n *network) wantLeftOut(got []wire.LeftOutColumn, want ...string) {
	n.Helper()
	var words []string
	for _, c := range got {
		words = append(words, c.Class+" "+string(c.Reason)+c.Resembles)
	}
	if !slices.Equal(words, want) {
		n.Fatalf("%q are left out, want %q", words, want)
	}
}

func TestOnlyTheColumnsThatPassEnterTheLedgerAndNoCheckRowDoes(t *testing.T) {
	n := newNetwork(t, auditedTask(0))
	audit := n.Audit(80)
	n.wantLeftOut(n.load(audit, firstColumnsSwapped), "class0 disagreesclass1", "class1 disagreesclass0")
	want := slices.Concat(bytes.Repeat([]byte{wire.NotLabelled}, 2*len(audit.Items)), audit.Labels[2*len(audit.Items):])
	if set := n.exchange().TestedAudit(); !slices.Equal(set.Items, audit.Items) || !bytes.Equal(set.Labels, want) {
		t.Errorf("the audit has %v", set)
	}
	n.wantLeftOut(n.load(audit))
	n.wantLeftOut(n.load(audit, aRowOff), "class0 disagrees", "class1 disagrees", "class2 disagrees")
	if set := n.exchange().TestedAudit(); !bytes.Equal(set.Labels, audit.Labels) {
		t.Error("a table that failed has changed the labels")
	}
}

func TestTheOperatorsWordTakesOnlyTheColumnsThatItNames(t *testing.T) {
	n := newNetwork(t, auditedTask(0))
	request := n.table(n.Audit(80), firstColumnsSwapped)
	request.Unchecked, request.Confirmed = true, []string{"class1"}
	n.wantLeftOut(n.loadRequest(request), "class0 disagreesclass1")
	n.wantProtected(false, true, true)
}

func TestARequestThatCannotBeTestedIsRefused(t *testing.T) {
	n := newNetwork(t, auditedTask(0))
	for name, c := range map[string]struct {
		spoil func(*wire.AuditRequest)
		want  wire.Reason
	}{
		"no check rows":       {func(r *wire.AuditRequest) { r.CheckRows = nil }, wire.Malformed},
		"none in the list":    {func(r *wire.AuditRequest) { r.CheckRows.Items, r.CheckRows.Labels = nil, nil }, wire.Malformed},
		"no audit items":      {func(r *wire.AuditRequest) { r.AuditChange = wire.AuditChange{} }, wire.Malformed},
		"with clear":          {func(r *wire.AuditRequest) { r.AuditChange = wire.AuditChange{Clear: true} }, wire.Malformed},
		"a label short":       {func(r *wire.AuditRequest) { r.CheckRows.Labels = r.CheckRows.Labels[1:] }, wire.Malformed},
		"an impossible label": {func(r *wire.AuditRequest) { r.CheckRows.Labels[0] = 2 }, wire.Malformed},
		"one row twice":       {func(r *wire.AuditRequest) { r.CheckRows.Items[1] = r.CheckRows.Items[0] }, wire.Malformed},
		"beyond the set":      {func(r *wire.AuditRequest) { r.CheckRows.Items[99] = 1000 }, wire.Malformed},
		"of another set":      {func(r *wire.AuditRequest) { r.CheckRows.ValidationSet = "spring" }, wire.Conflict},
		"an unknown class":    {func(r *wire.AuditRequest) { r.Confirmed = []string{"other"} }, wire.NotFound},
	} {
		request := n.table(n.Audit(80))
		c.spoil(request)
		if _, refusal := NewAuditLoad(n.exchange(), request); refusal == nil || refusal.Reason != c.want {
			t.Errorf("%s: got %v, want %s", name, refusal, c.want)
		}
	}
}

// Release 0.3 took labels untested, and its leader's verdict is in the state that a later release takes over.
func TestLabelsThatRelease03LeftInDoubtMuteNobodyUntilTheyAreLoadedAgain(t *testing.T) {
	for name, verdict := range map[string]exchange.AuditVerdict{"awaited": {Awaited: true}, "against two classes": {Misfits: []uint16{0, 1}}} {
		t.Run(name, func(t *testing.T) {
			n := newNetworkAt(t, auditedTask(0), wire.Level2)
			n.publishHonest(2, 0)
			n.administer(exchange.AdminOp{Audit: firstColumnARowOff(n.Audit(80))})
			n.apply(exchange.Command{RecordQuality: &exchange.RecordQuality{Exchange: n.exchange().ID, After: n.exchange().QualityRecords, Verdict: &verdict}})
			n.publish("liar", n.crude(n.Honest(9, 0.5)))
			n.wantMuted()
			n.apply(exchange.Command{SetLevel: &exchange.SetLevel{Level: wire.Level3}})
			n.wantMuted()
			n.wantProtected(false, false, !verdict.Awaited)
			if !slices.Contains(n.warnings()[theExchange], wire.WarnAuditFitsNobody) {
				t.Errorf("the warnings are %v", n.warnings())
			}

			n.load(n.Audit(80), firstColumnARowOff) // it changes no label
			n.wantMuted()
			n.wantProtected(false, true, true)
			n.load(n.Audit(40)) // half of the wrong labels remain
			n.wantMuted()
			n.wantProtected(false, true, true)
			n.load(n.Audit(80))
			n.wantMuted("liar/class0")
			n.wantProtected(true, true, true)
		})
	}
}
