package main

import (
	"slices"
	"strings"
	"testing"

	"github.com/lanternway/logitx/test/crosscheck/judge"
	"github.com/lanternway/logitx/test/crosscheck/record"
)

type op = record.Op

func is(kind, reason string) func(*op) bool {
	return func(o *op) bool {
		return o.Kind == kind && o.Reason == reason && o.Exchange == record.Busy && o.Damage == ""
	}
}

func labelled(o *op) bool { return is(record.Newest, "")(o) && o.Labels != "" && o.Version > 1 }
func ended(o *op) bool    { return is(record.ReceiptStatus, "")(o) && o.ReceiptStatus != "live" }
func aged(o *op) bool     { return is(record.Instant, "")(o) && o.Clock > 1 }

func numbered(o *op) bool { return o.Kind == record.Model && o.Reason == "" && o.Generation == o.Clock }
func listed(o *op) bool   { return is(record.Newest, "")(o) && o.Form == "none" }

func calibrated(o *op) bool { return is(record.Line, "")(o) && o.Calibration != 0 }
func scored(o *op) bool     { return is(record.Score, "")(o) && o.Given == o.Revision }

func afterwards(like func(*op) bool) func(*op) bool {
	return func(o *op) bool { return o.Sequel > 0 && like(o) }
}

func refuse(reason string, status int, final bool) func(*op) {
	return func(o *op) { o.Reason, o.Status, o.Final = reason, status, final }
}

func otherMap(o *op) {
	o.Map = slices.Clone(o.Map)
	o.Map[0]++
}

const hasPositives = "P2 a receipt has the positives that were sent, but for caps and what a blind hospital yields"

func otherPositives(o *op) {
	o.Positives = slices.Clone(o.Positives)
	o.Positives[0] += 2 // which yielding never gives
}

// Each plant repeats an operation of a real run, after all the others, with a wrong answer.
var plants = []struct {
	rule   string
	like   func(*op) bool
	change func(*op)
}{
	{"P1 a receipt is never denied", is(record.Send, ""), refuse("not_received", 404, false)},
	{"P1 a finally refused upload is never listed", is(record.Send, ""), refuse("stale", 409, true)},
	{"P1 an upload always gets the same receipt", is(record.Send, ""), func(o *op) { o.Version++ }},
	{"P1 other content is refused as a conflict", is(record.Send, ""), func(o *op) { o.Variant += 3 }},
	{"P1 no two receipts share a version", is(record.Send, ""), func(o *op) { o.Revision += 1e6 }},
	{"P1 a damaged frame is refused", is(record.Send, ""), func(o *op) { o.Damage = "body" }},
	{"P1 the content is what was sent", is(record.Content, ""), func(o *op) { o.Digest = "other" }},
	{"P2 no reader sees less than was seen before it asked", labelled, func(o *op) { o.Version-- }},
	{"P2 a version lists exactly its receipts", labelled, func(o *op) { o.List = "other" }},
	{"P2 no version lists an upload past the bound of its own generation", labelled, func(o *op) { o.Oldest, o.Clock = 1, 1e5 }},
	{"P2 labels follow from the list, bit for bit", labelled, func(o *op) { o.Labels = "other" }},
	{"P2 a calibration's id always means the same, in every history", is(record.Calibration, ""), otherMap},
	{"P2 a calibration lasts as long as a list that names it", is(record.Calibration, ""), func(o *op) { o.Map = nil }},
	{"P2 a receipt's calibration and quality weights never change", calibrated, func(o *op) { o.Quality = make([]byte, 2) }},
	{"P2 a receipt has the calibration of the score that was due to it", calibrated, func(o *op) { o.Calibration = 0; o.Quality = []byte{1, 1, 1} }},
	{"P2 a receipt has the calibration of the score that was due to it", calibrated, func(o *op) { o.Quality = []byte{3, 3, 3} }},
	{"P2 a receipt's positives never change", calibrated, otherPositives},
	{hasPositives, calibrated, otherPositives},
	{"P2 with no validation set, every receipt has the identity and the full weight", func(o *op) bool { return o.Kind == record.Line && o.Exchange == record.Pulse },
		func(o *op) { o.Calibration = 1 }},
	{"API a model inherits only if it comes too soon, and from an earlier one", scored, func(o *op) { o.Revision, o.Given = 1e8, 1e8+1 }},
	{"afterwards: P2 a calibration lasts as long as a list that names it", afterwards(is(record.Calibration, "")), func(o *op) { o.Map = nil }},
	{"P3 a version with no new receipt is an expiry or a withdrawal", labelled, nil},
	{"P1 no receipt is lost while a disk has its content", ended, func(o *op) { o.ReceiptStatus = "lost" }},
	{"P3 a site is told its receipt's fate", ended, func(o *op) { o.ReceiptStatus, o.EndVersion = "live", 0 }},
	{"P3 a refusal's reason is true, and the first that applies", is(record.Send, "stale"), refuse("future_generation", 409, false)},
	{"P3 only a site at its quota is refused as over_quota", is(record.Send, "stale"), refuse("over_quota", 429, false)},
	{"P3 the generation never falls", aged, func(o *op) { o.Clock-- }},
	{"P3 the generation never runs faster than its period", aged, func(o *op) { o.Clock += 1e5 }},
	{"P1 receipts, fates and lists last for the horizon", is(record.Send, ""), refuse("too_old", 410, true)},
	{"P1 receipts, fates and lists last for the horizon", is(record.Send, "stale"), refuse("too_old", 410, true)},
	{"P1 receipts, fates and lists last for the horizon", ended, refuse("too_old", 410, true)},
	{"P1 receipts, fates and lists last for the horizon", listed, func(o *op) { o.Kind = record.Earlier; refuse("too_old", 410, true)(o) }},
	{"P2 labels and content last for the window", labelled, func(o *op) { o.Kind, o.Version = record.Earlier, 1e9; refuse("too_old", 410, true)(o) }},
	{"P1 the content is what was sent", is(record.Content, ""), func(o *op) { o.Revision += 1e6 }},
	{"P1 no node reports an upload that is on no node", is(record.Status, ""), func(o *op) { o.Lost = 1 }},
	{"API a model keeps its revision", numbered, func(o *op) { o.Given, o.Known = o.Given+1e6, true }},
	{"API a model keeps its revision", numbered, func(o *op) { o.Known = false }},
	{"API a new model is raised above all before it", numbered, func(o *op) { o.Revision, o.Given = 7, 7 }},
	{"API answers name the nodes' addresses", numbered, func(o *op) { o.Addresses = []int{-1} }},
	{"API answers name the nodes' addresses", aged, func(o *op) { o.Addresses = nil }},
	{"afterwards: a new history gives no shard's old version as the newest", afterwards(is(record.Instant, "")), func(o *op) { o.Versions = make([]int, len(o.Versions)) }},
	{"afterwards: P1 a receipt is never denied", afterwards(is(record.LookUp, "")), refuse("not_received", 404, false)},
	{"afterwards: P2 labels follow from the list, bit for bit", afterwards(labelled), func(o *op) { o.Labels = "other" }},
	{"API answers have the documented form", is(record.Send, ""), refuse(record.Garbled, 0, false)},
	{"API a revoked or replaced token works on no node", is(record.Revoked, "bad_token"), refuse("", 0, false)},
}

func TestJudgeFindsPlantedFaults(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	real := recordOneNode(t)
	restored := real.Sequels[0]
	// Time limits mean nothing on a machine that is busy with other tests.
	if verdict := judge.Judge(real); slices.ContainsFunc(verdict.Broken(), func(rule string) bool { return !strings.HasPrefix(rule, "P4") }) {
		verdict.Print(t.Output())
		t.Fatal("the real run broke a promise")
	}
	expect := func(rule string, ops []*op, faults ...record.Fault) {
		planted := &record.Record{Nodes: 1, Exchanges: real.Exchanges, Begin: real.Begin, End: real.End + 4, Ops: ops, Faults: faults,
			Sequels: []record.Sequel{restored}}
		if broken := judge.Judge(planted).Broken(); !slices.Contains(broken, rule) {
			t.Errorf("planted a breach of %q, and the judge found %q", rule, broken)
		}
	}
	now := record.Now()
	for _, p := range plants {
		o := *real.Ops[slices.IndexFunc(real.Ops, p.like)]
		if p.change == nil { // a receipt drops out of a version that comes from nowhere
			for _, later := range real.Ops {
				if later.Exchange == o.Exchange && later.Shard == o.Shard && later.Sequel == 0 && later.List != "" && later.Version > o.Version {
					o = *later
				}
			}
			o.Version, o.List = o.Version+1, "other"
		} else {
			p.change(&o)
		}
		o.Start, o.End = now, now+0.1
		expect(p.rule, append(slices.Clone(real.Ops), &o))
	}
	// These are wrong in the same way every time, so only the written rule can show it.
	everywhere := func(like func(*op) bool, change func(*op)) (ops []*op) {
		for _, was := range real.Ops {
			o := *was
			if like(&o) {
				change(&o)
			}
			ops = append(ops, &o)
		}
		return ops
	}
	const dueScore = "P2 a receipt has the calibration of the score that was due to it"
	expect(dueScore, everywhere(is(record.Calibration, ""), otherMap))
	expect(dueScore, everywhere(calibrated, func(o *op) { o.Calibration, o.Quality = 0, make([]byte, len(o.Quality)) }))
	expect(hasPositives, everywhere(is(record.Line, ""), otherPositives))
	expect("API only three of a site's models are scored in a generation", slices.Concat(real.Ops, real.Ops, real.Ops, real.Ops))

	cut := record.Fault{Begin: real.Begin, End: now + 10, CutOff: []int{0}}
	hung := &op{Kind: record.Newest, Start: now, End: now + 5.1, Reason: record.Silent}
	expect("P4 a cut-off node gives no receipt and no newest version", real.Ops, cut)
	expect("P4 a cut-off node refuses within 5 s", []*op{hung}, cut)
	slow := record.Fault{Begin: now, End: now + 10, Slow: []int{1}}
	expect("API the status does not count on a slow node", []*op{{Kind: record.Status, Start: now + 4, End: now + 5, Survives: 1}}, slow)
	expect("API a node that every receipt needs is not called slow", []*op{{Kind: record.Status, Start: now + 4, End: now + 5, Slow: []int{0}}}, slow)
	// A hang-up counts in a cut's first second, also after a resend or just after a restart.
	restart, begun := record.Fault{Begin: now - 1, End: now, Down: []int{0}}, record.Fault{Begin: now, End: now + 10, CutOff: []int{0}}
	early := op{Kind: record.Send, Start: now + 0.2, End: now + 0.3, Reason: record.Silent}
	resent, unreached := early, early
	resent.Resent, unreached.Unreached = true, true
	expect("P4 a cut-off node does not just hang up", []*op{&early}, begun)
	expect("P4 a cut-off node does not just hang up", []*op{&early}, restart, begun)
	expect("P4 a cut-off node does not just hang up", []*op{&resent}, begun)
	expect("P4 a cut-off node does not just hang up", []*op{&unreached}, begun)
	expect("P4 a cut-off node does not just hang up", []*op{{Kind: record.Send, Start: now + 5, End: now + 5.1, Reason: record.Silent}}, cut)
	cut.NoMajority = true
	expect("P4 a cluster that waits says why", []*op{{Kind: record.Status, Start: now + 4, End: now + 5, Serving: true, Detail: "Serving"}}, cut)
	expect("P4 every shard gives receipts again within 3 s", real.Ops) // the 4 s that expect adds to the load
	expect("P4 a cut-off node refuses what was under way within 5 s", []*op{hung}, record.Fault{Begin: now + 0.05, End: now + 10, CutOff: []int{0}})

	full := record.Fault{Begin: now + 1, End: now + 20, Full: []int{0}, NoMajority: true}
	receipt := &op{Kind: record.Send, Start: now, End: now + 0.1, Version: 1}
	for rule, o := range map[string]op{
		"API the status counts a full disk as failed":                               {Kind: record.Status, Full: []int{0}, Survives: 1},
		"API with too little room, a new upload is refused as disk_full within 5 s": {Kind: record.Send, Exchange: record.Pulse, Reason: "overloaded", Status: 429},
		"API with too little room, no new model is scored":                          {Kind: record.Score},
		"API with too little room, retries go on":                                   {Kind: record.Send, Reason: "disk_full", Status: 503},
		"API with too little room, reads go on":                                     {Kind: record.Newest, Reason: "disk_full", Status: 503},
	} {
		o.Start, o.End = now+5, now+5.1
		expect(rule, []*op{receipt, &o}, full)
	}

	// Only an override has versions in doubt, and only for uploads that were sent before it.
	doubted := *real.Ops[slices.IndexFunc(real.Ops, afterwards(is(record.Send, "")))]
	doubted.Revision, doubted.Version = 2e7, restored.FirstInDoubt()
	expect("afterwards: a new history uses no number twice", append(slices.Clone(real.Ops), &doubted))
	restored.Struck = true
	expect("afterwards: an override numbers apart only what its node got in its last moment", append(slices.Clone(real.Ops), &doubted))
	doubted.Version--
	expect("afterwards: a new history uses no number twice", append(slices.Clone(real.Ops), &doubted))
	expect("API what a power cut left half written is not damage", nil, record.Fault{SetAside: []string{"log"}})

	// The real restore passes for a wrong one if the backup is said to be from another time, or the incarnation to be another.
	for rule, change := range map[string]func(){
		"a new history has all that was seen before its backup or override began": func() { restored.From, restored.To = real.End, real.End },
		"a new history begins at one instant of the old":                          func() { restored.From, restored.To = real.Begin, real.Begin },
		"a new history uses no number twice":                                      func() { restored.Incarnation++ },
	} {
		restored = real.Sequels[0]
		change()
		expect("afterwards: "+rule, real.Ops)
	}
}
