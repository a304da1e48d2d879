package check

import (
	"bytes"
	"math/bits"
	"slices"

	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/history"
)

// The constants of "What a receipt fixes" in docs/reference/api.md. The caps and oneCase are positives codes.
const (
	hospitalCap, clinicCap = 7, 4
	oneCase                = 1
	hospitalPool           = 0
	regionPools            = 16
	hospitalGroups         = 16
	// fullQuality is every quality weight in an exchange with no validation set.
	fullQuality = 128
)

// roster is what follows from the enrolment of the sites.
type roster struct {
	// numbers has, for each site, the number of a hospital or that of a clinic's region.
	numbers []int
	// ordered is false if several load machines enrolled sites, in an order that the record cannot show.
	ordered bool
}

func newRoster(r *history.Record) *roster {
	x := &roster{ordered: r.Parts <= 1}
	regions := map[string]int{}
	hospitals := 0
	for _, site := range r.Sites {
		if !site.Hospital {
			if _, known := regions[site.Region]; !known {
				regions[site.Region] = len(regions)
			}
			x.numbers = append(x.numbers, regions[site.Region])
			continue
		}
		x.numbers = append(x.numbers, hospitals)
		hospitals++
	}
	return x
}

// allows says whether a receipt can have been given the pool and the group of a line.
func (x *roster) allows(line *history.Listed, hospital bool) bool {
	number := x.numbers[line.Site]
	if hospital {
		return line.Pool == hospitalPool && line.Group < hospitalGroups && (!x.ordered || int(line.Group) == number%hospitalGroups)
	}
	return line.Group == 0 && 1 <= line.Pool && line.Pool <= regionPools && (!x.ordered || int(line.Pool) == 1+number%regionPools)
}

// lineOf gives how an upload is listed. It must have been.
func (s *shard) lineOf(u *upload) *history.Listed { return &s.Entries[u.entry-1] }

// checkLines checks the numbers that each listed receipt was given when it was issued.
func (s *shard) checkLines() {
	want := make([]byte, s.shape.Classes)
	for i, u := range s.entries {
		if u == nil {
			continue
		}
		line := &s.Entries[i]
		positives, quality := s.WeightsOf(uint32(i), s.shape.Classes)
		if u.entry == 0 {
			u.entry = uint32(i) + 1
		}
		firstPositives, firstQuality := s.WeightsOf(u.entry-1, s.shape.Classes)
		samePositives := bytes.Equal(s.withoutMutable(u.Site, positives), s.withoutMutable(u.Site, firstPositives))
		if *line != *s.lineOf(u) || !samePositives || !bytes.Equal(quality, firstQuality) {
			s.violate(ruleOneMeaning, "%v is listed as %+v with positives codes %v and quality weights %v, and as %+v with %v and %v",
				u, *s.lineOf(u), firstPositives, firstQuality, *line, positives, quality)
		}
		s.cappedPositives(want, u.Upload)
		s.allowMutes(u.Site, want, positives)
		if !bytes.Equal(positives, want) && !s.mayHaveYielded(u, line, want, positives, quality) {
			s.violate(ruleWeights, "%v is listed with the positives codes %v, not %v", u, positives, want)
		}
		if slices.ContainsFunc(quality[:s.ShapeOf(u.Site).Classes], s.impossibleQuality) {
			s.violate(ruleWeights, "%v is listed with the quality weights %v", u, quality)
		}
		if site := s.Sites[u.Site]; !s.roster.allows(line, site.Hospital) {
			s.violate(rulePools, "%v, of %+v, is listed in pool %d and group %d", u, site, line.Pool, line.Group)
		}
		s.checkCalibration(u, line, quality)
	}
}

func (c *run) impossibleQuality(weight byte) bool {
	if c.ValidationItems == 0 {
		return weight != fullQuality
	}
	return bits.OnesCount8(weight) > 1
}

func (c *run) cappedPositives(codes []byte, u history.Upload) {
	limit := min(c.positivesCap, clinicCap)
	if c.Sites[u.Site].Hospital {
		limit = min(c.positivesCap, hospitalCap)
	}
	c.Positives(codes, u.Site, u.Revision)
	for i, code := range codes {
		codes[i] = min(code, limit)
	}
}

// checkCalibrationsKept checks that no node lacked a calibration while a list that names it could still be read.
func (s *shard) checkCalibrationsKept() {
	if len(s.scores.leftOut) == 0 {
		return
	}
	for i := range s.Reads {
		read := &s.Reads[i]
		if read.Asked != 0 { // an earlier version may have been near the end of its time
			continue
		}
		s.indexes = read.List.Append(s.indexes[:0])
		for _, index := range s.indexes {
			id := s.Entries[index].Calibration
			if id == wire.Identity {
				continue
			}
			for _, call := range s.scores.leftOut[id] {
				if read.Done+s.Slack < call.Sent && call.Done+s.Slack < read.Sent+s.receiptRetention.shortest-clockStep {
					s.violate(ruleCalibrationKept, "calibration %d was left out %v, though version %d named it %v", id, when(call), read.Number, when(read.Call))
				}
			}
		}
	}
}
