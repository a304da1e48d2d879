// Package judge checks a record against the promises.
//
// The receipts say which upload made which version. From them and the written rule it replays each shard,
// and so knows what every version must hold. Every answer is then held against that history, and against
// what other answers had already shown when it was asked.
package judge

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/lanternway/logitx/test/crosscheck/record"
)

// A Tally is how one rule fared.
type Tally struct {
	Checked, Broken int
	Examples        []string
}

// A Verdict has a tally for each rule, by name.
type Verdict struct {
	Rules                       map[string]*Tally
	Answers                     map[string]int // by kind of operation and reason
	Receipts, Versions          int
	LongestGapS, SlowestRefusal float64
	Notes                       []string
	record                      *record.Record
}

// Judge checks everything.
func Judge(r *record.Record) *Verdict {
	v := &Verdict{Rules: map[string]*Tally{}, Answers: map[string]int{}, record: r}
	ops := slices.SortedStableFunc(slices.Values(r.Ops), func(a, b *record.Op) int { return cmp.Compare(a.End, b.End) })
	byExchange := make([][]*record.Op, len(r.Exchanges))
	for _, op := range ops {
		v.Answers[op.Kind+": "+cmp.Or(op.Reason, "yes")]++
		if op.Kind == record.Probe {
			v.expect(op.Reason == "", "probe: "+op.ID, op, "")
			continue
		}
		v.checkForm(op)
		v.checkAddresses(op)
		if op.Kind == record.Status {
			v.expect(op.Lost == 0, "P1 no node reports an upload that is on no node", op, "")
		}
		// A run loses a majority of the disks only for its override, when the survivor has had time to get everything.
		if op.Kind == record.ReceiptStatus {
			v.expect(op.ReceiptStatus != "lost", "P1 no receipt is lost while a disk has its content", op, "")
		}
		if op.Sequel == 0 {
			byExchange[op.Exchange] = append(byExchange[op.Exchange], op)
		}
	}
	sequels := v.sequels(ops)
	for i, x := range r.Exchanges {
		h := newHistory(v, x)
		h.faults = r.Faults
		h.calibrations = v.gatherCalibrations(i, ops)
		h.absorb(byExchange[i])
		h.check()
		for _, s := range sequels {
			s.check(i, h)
		}
		if i == record.Busy {
			h.noteRate()
		}
	}
	v.noteResent(ops)
	v.checkTokens(ops)
	v.checkGaps(byExchange[record.Pulse])
	for _, fault := range r.Faults {
		v.expect(len(fault.SetAside) == 0, "API what a power cut left half written is not damage", nil, "%s: %v", fault.Name, fault.SetAside)
		v.checkFault(fault, ops)
		v.checkUnderWay(fault, ops)
		v.checkFull(fault, ops)
		v.checkSlow(fault, ops)
	}
	for _, s := range sequels {
		s.report(v)
	}
	return v
}

func (v *Verdict) tally(rule string) *Tally {
	t := v.Rules[rule]
	if t == nil {
		t = new(Tally)
		v.Rules[rule] = t
	}
	return t
}

// expect counts one check of a rule. The operation, which may be nil, and the words are the evidence.
func (v *Verdict) expect(ok bool, rule string, op *record.Op, format string, args ...any) bool {
	t := v.tally(rule)
	t.Checked++
	if ok {
		return true
	}
	if t.Broken++; t.Broken&(t.Broken-1) == 0 && len(t.Examples) < 8 { // the 1st, 2nd, 4th...: neighbours are alike
		example := fmt.Sprintf(format, args...)
		if op != nil {
			text, _ := json.Marshal(op)
			example += fmt.Sprintf(" [%s] %s", v.when(op.Start), text)
		}
		t.Examples = append(t.Examples, example)
	}
	return false
}

// when names a time by the last fault before it.
func (v *Verdict) when(t float64) string {
	words := fmt.Sprintf("%.2f s into the load", t-v.record.Begin)
	for _, f := range v.record.Faults {
		if f.Begin-0.5 <= t {
			words = fmt.Sprintf("%.2f s after %q began; it lasted %.1f s", t-f.Begin, f.Name, f.End-f.Begin)
		}
	}
	return words
}

// Broken names the rules that were broken.
func (v *Verdict) Broken() (rules []string) {
	for _, rule := range slices.Sorted(maps.Keys(v.Rules)) {
		if v.Rules[rule].Broken > 0 {
			rules = append(rules, rule)
		}
	}
	return rules
}

// Print writes the verdict for a person.
func (v *Verdict) Print(w io.Writer) {
	for _, answer := range slices.Sorted(maps.Keys(v.Answers)) {
		fmt.Fprintf(w, "%9d  %s\n", v.Answers[answer], answer)
	}
	fmt.Fprintf(w, "\n%9s %7s\n", "checked", "broken")
	for _, rule := range slices.Sorted(maps.Keys(v.Rules)) {
		fmt.Fprintf(w, "%9d %7d  %s\n", v.Rules[rule].Checked, v.Rules[rule].Broken, rule)
	}
	fmt.Fprintln(w)
	for _, note := range v.Notes {
		fmt.Fprintln(w, note)
	}
	for _, rule := range v.Broken() {
		fmt.Fprintf(w, "\nBROKEN %d times: %s\n", v.Rules[rule].Broken, rule)
		for _, example := range v.Rules[rule].Examples {
			fmt.Fprintln(w, "   ", example)
		}
	}
	fmt.Fprintf(w, "\n%d operations, %d receipts, %d versions, %d faults; longest gap %.2f s, slowest refusal %.2f s; %d rules broken\n",
		len(v.record.Ops), v.Receipts, v.Versions, len(v.record.Faults), v.LongestGapS, v.SlowestRefusal, len(v.Broken()))
}
