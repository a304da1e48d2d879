package replicate

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lanternway/logitx/internal/ledger"
)

// A Report is what a node tells its peers with its answers to their pushes, for their admission to steer by.
// Zero means that nothing is in the way, which is what a node of release 0.3 sends.
type Report struct {
	// Backlog is payload.Store.Backlog, and Brakes its BrakesHard.
	Backlog time.Duration
	Brakes  bool
	// Sync is how long the disk takes for a sync that carries nothing, and PerMiB how long for that many payloads at best.
	Sync, PerMiB time.Duration
	// Crowding is admission.Gate.Crowding.
	Crowding float64
	// returning asks the peers to leave their reads with the node's stand-ins.
	returning bool
}

// A report travels as four numbers of 16 bits, in these units. The first two give their top bits to the flags.
const (
	brakesBit    = 1 << 15
	returningBit = 1 << 31
	longestSync  = math.MaxInt16 * timeUnit
	timeUnit     = 100 * time.Microsecond
	crowdingUnit = 1.0 / 256
)

func (r Report) encode() (bits uint64) {
	for i, n := range []int64{int64(r.Backlog / timeUnit), int64(min(r.Sync, longestSync) / timeUnit), int64(r.PerMiB / timeUnit), int64(r.Crowding / crowdingUnit)} {
		bits |= uint64(min(n, math.MaxUint16)) << (16 * i)
	}
	if r.Brakes {
		bits |= brakesBit
	}
	if r.returning {
		bits |= returningBit
	}
	return bits
}

func decodeReport(bits uint64) Report {
	brakes, returning := bits&brakesBit != 0, bits&returningBit != 0
	bits &^= brakesBit | returningBit
	timeAt := func(i int) time.Duration { return time.Duration(uint16(bits>>(16*i))) * timeUnit }
	return Report{Backlog: timeAt(0), Brakes: brakes, Sync: timeAt(1), PerMiB: timeAt(2), Crowding: float64(bits>>48) * crowdingUnit, returning: returning}
}

// ReportWith sets what this node reports.
func (c *Copies) ReportWith(report func() Report) { c.report.Store(&report) }

func (c *Copies) ownReport() (own Report) {
	if report := c.report.Load(); report != nil {
		own = (*report)()
	}
	own.returning = c.lag.returning.Load()
	return own
}

func (l *link) saysReturning() bool { return decodeReport(l.report.Load()).returning }

// Reports sums up those of the members that are storing payloads, this node among them.
func (c *Copies) Reports(m *ledger.Membership) Report {
	reports := make([]membersReport, 0, len(m.Members))
	for i := range m.Members {
		switch member := &m.Members[i]; {
		case !c.health.Peer(member.Name).Stores():
		case member.Name == c.self:
			reports = append(reports, membersReport{member.Replica, c.ownReport()})
		default:
			reports = append(reports, membersReport{member.Replica, decodeReport(c.linkTo(member).report.Load())})
		}
	}
	return sumUp(m, reports)
}

type membersReport struct {
	replica uint64
	Report
}

// sumUp gives the mean crowding. Each time is the least that a majority achieves, so a disk that no receipt needs slows nobody.
func sumUp(m *ledger.Membership, reports []membersReport) (sum Report) {
	ofMajority := func(of func(membersReport) time.Duration) time.Duration {
		slices.SortFunc(reports, func(a, b membersReport) int { return cmp.Compare(of(a), of(b)) })
		quickest := make([]uint64, 0, len(reports))
		for _, r := range reports {
			if quickest = append(quickest, r.replica); m.Uncovered(quickest).IsZero() {
				return of(r)
			}
		}
		return 0
	}
	sum.Backlog = ofMajority(func(r membersReport) time.Duration { return r.Backlog })
	sum.Brakes = sum.Backlog > 0 && slices.ContainsFunc(reports, func(r membersReport) bool { return r.Brakes && r.Backlog == sum.Backlog })
	sum.Sync = ofMajority(func(r membersReport) time.Duration { return r.Sync })
	sum.PerMiB = ofMajority(func(r membersReport) time.Duration { return r.PerMiB })
	for _, r := range reports {
		sum.Crowding += r.Crowding / float64(len(reports))
	}
	return sum
}
