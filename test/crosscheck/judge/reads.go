package judge

import (
	"runtime"
	"slices"
	"sync"

	"github.com/lanternway/logitx/test/crosscheck/record"
	"github.com/lanternway/logitx/test/crosscheck/rule"
)

const (
	realTime              = "P2 no reader sees less than was seen before it asked"
	lastsPayloadRetention = "P2 labels and content last for the window"
	lastsReceiptRetention = "P1 receipts, fates and lists last for the horizon"
)

func (h *history) checkReads() {
	var labelled, instants []*record.Op
	for _, op := range h.ops {
		if op.Kind == record.Content || op.Form == "exact" || op.Form == "export" {
			h.expect(op.Reason != "unavailable" || !h.calm(op), "P2 with no fault in force, labels and content can be had", op, "")
		}
		if !op.Answered() {
			continue
		}
		switch op.Kind {
		case record.Newest, record.Earlier:
			if h.checkVersion(op) && op.Labels != "" {
				labelled = append(labelled, op)
			}
		case record.ReceiptStatus, record.Content:
			h.checkReceipt(op)
		case record.Instant:
			if h.expect(op.Reason == "", realTime, op, "") {
				instants = append(instants, op)
			}
		}
	}
	h.checkLabels(labelled)
	h.checkInstants(instants)
}

// checkVersion says whether the operation gave a version that the replay has reached.
func (h *history) checkVersion(op *record.Op) bool {
	s := &h.shards[op.Shard]
	seen := s.seen.at(op.Start)
	switch op.Reason {
	case "", record.NotModified:
	case "too_old":
		if op.Form == "none" {
			h.expect(op.Kind == record.Earlier && s.past(op.Version+1, h.x.ReceiptRetentionS, op.End), lastsReceiptRetention, op, "")
		} else {
			gone := s.past(op.Version+1, h.x.PayloadRetentionS, op.End) || h.listsReleased(op.Shard, op.Version, op.End)
			h.expect(op.Kind == record.Earlier && gone, lastsPayloadRetention, op, "")
		}
		return false
	default:
		h.expect(op.Reason == "no_version" && (seen == 0 || op.Kind == record.Earlier && op.Version > seen), realTime, op, "version %d had been seen", seen)
		return false
	}
	if op.Kind == record.Newest {
		h.checkNewest(op, op.Shard, op.Version)
	}
	if op.Oldest != 0 {
		h.expect(op.Oldest >= op.Clock-h.x.Bound, "P2 no version lists an upload past the bound of its own generation", op, "")
	}
	if op.Reason != "" || op.Version >= len(s.versions) {
		return false
	}
	h.expect(op.Rule == 1, "P2 a new exchange with no audit labels follows rule 1", op, "")
	v := s.versions[op.Version]
	return h.expect((op.List == "" || op.List == v.sum) && op.Clock == v.generation, "P2 a version lists exactly its receipts", op, "want %s", v.sum)
}

func (h *history) checkNewest(op *record.Op, shard, number int) {
	s := &h.shards[shard]
	h.expect(number >= s.seen.at(op.Start), realTime, op, "version %d of shard %d had been seen", s.seen.at(op.Start), shard)
	if number >= len(s.versions) {
		return
	}
	v := s.versions[number]
	h.expect(v.earliest < op.End, "P2 no reader sees a version before its cause", op, "shard %d", shard)
	h.expect(h.clock.at(op.Start) < h.expiryDue(v), "P3 receipts expire when they pass the bound", op, "shard %d", shard)
	h.expect(!slices.ContainsFunc(v.list, func(r *receipt) bool { return h.withdrawnThroughout(r.Site, op.Start, op.End) }),
		"P3 a withdrawn site leaves every shard at once", op, "shard %d", shard)
}

// past says whether a whole span can have passed by t since a version was made.
func (s *shard) past(number int, span, t float64) bool {
	return number > 0 && number < len(s.versions) && s.versions[number].earliest+span < t
}

func (h *history) checkReceipt(op *record.Op) {
	s, r := &h.shards[op.Shard], h.receipts[identityOf(op.Upload)]
	switch {
	case r == nil:
		h.expect(false, "P1 the content is what was sent", op, "no such upload has a receipt")
	case op.Kind == record.Content && op.Reason == "too_old":
		h.expect(s.past(r.end, h.x.PayloadRetentionS, op.End) || h.mayBeReleased(r, op.End), lastsPayloadRetention, op, "it ended in version %d", r.end)
	case op.Reason == "too_old":
		h.expect(s.past(r.end, h.x.ReceiptRetentionS, op.End), lastsReceiptRetention, op, "it ended in version %d", r.end)
	case op.Kind == record.Content:
		h.expect(op.Reason == "" && op.Digest == r.digest, "P1 the content is what was sent", op, "")
	default:
		right := op.ReceiptStatus == r.status && op.EndVersion == r.end || op.ReceiptStatus == "live" && op.EndVersion == 0 && r.end > s.seen.at(op.Start)
		h.expect(right && op.Digest == r.digest, "P3 a site is told its receipt's fate", op, "want %s in version %d", r.status, r.end)
	}
}

func (h *history) checkLabels(ops []*record.Op) {
	want := make([]string, len(ops))
	var work sync.WaitGroup
	for first := range runtime.NumCPU() {
		work.Go(func() {
			for i := first; i < len(ops); i += runtime.NumCPU() {
				want[i] = h.labelSum(ops[i])
			}
		})
	}
	work.Wait()
	for i, op := range ops {
		if want[i] == "" {
			// An exchange that forgets may have done so before anybody asked.
			h.expect(h.x.ReceiptRetentionS < longReceiptRetentionS, lastsWithList, op, "its list or a calibration of it was never given")
			continue
		}
		h.expect(op.Labels == want[i], "P2 labels follow from the list, bit for bit", op, "")
	}
}

// labelSum is empty if the record lacks a line or a calibration of the version.
func (h *history) labelSum(op *record.Op) string {
	var list []rule.Receipt
	for _, r := range h.shards[op.Shard].versions[op.Version].list {
		if r.line == nil || h.calibrations.maps[r.line.Calibration] == nil {
			return ""
		}
		list = append(list, rule.Receipt{Generation: r.Generation, Pool: r.entry.Pool, Group: r.entry.Group, Positives: r.line.Positives,
			Quality: r.line.Quality, Calibration: h.calibrations.maps[r.line.Calibration], Values: h.x.Frame(r.Upload).Values})
	}
	labels := rule.Labels(op.Rule, list, h.x.Classes, h.x.Items, h.x.HalfLife)
	if op.Form == "compact" {
		labels = rule.Compact(labels)
	}
	return record.LabelSum(labels)
}

// checkInstants puts the answers about all shards in order. If each is of one instant, no shard then goes back.
func (h *history) checkInstants(ops []*record.Op) {
	totals := map[*record.Op]int{}
	for _, op := range ops {
		for shard, number := range op.Versions {
			h.checkNewest(op, shard, number)
			totals[op] += number
		}
	}
	slices.SortFunc(ops, func(a, b *record.Op) int { return totals[a] - totals[b] })
	for i := 1; i < len(ops); i++ {
		ordered := len(ops[i].Versions) == h.x.Shards
		for shard, number := range ops[i-1].Versions {
			ordered = ordered && number <= ops[i].Versions[shard]
		}
		h.expect(ordered, "P2 the list of shards and the export are of one instant", ops[i], "")
	}
}

func (h *history) checkClock() {
	for _, op := range h.ops {
		if op.Kind == record.Instant && op.Clock > 0 {
			h.expect(op.Clock >= h.clock.at(op.Start), "P3 the generation never falls", op, "")
		}
	}
	// Every generation between one that was current and one that was later seen began and ended in between.
	for from, start := range h.lastSeen {
		for i, to := range h.clock.numbers {
			if took := h.clock.times[i] - start; from > 0 && to > from+1 {
				h.expect(took >= float64(to-from-1)*h.x.PeriodS, "P3 the generation never runs faster than its period", nil,
					"%d was current, and %d was seen %.3f s later [%s]", from, to, took, h.when(start))
			}
		}
	}
}
