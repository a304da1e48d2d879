package exchange

import "github.com/lanternway/logitx/internal/wire"

// Exclusions gives a copy of the counts, with one for every class. It is nil below level 2, which counts nothing.
func (e *Exchange) Exclusions() *wire.Exclusions {
	if e.state.Level < wire.Level2 {
		return nil
	}
	var x wire.Exclusions
	if e.Excluded != nil {
		x = *e.Excluded
	}
	for _, counts := range []*[]uint32{&x.HospitalWithdrawals, &x.AuditMutes, &x.HospitalAuditMutes} {
		padded := make([]uint32, len(e.Classes))
		copy(padded, *counts)
		*counts = padded
	}
	return &x
}

func (e *Exchange) countWithdrawal(site uint32, taught []bool) {
	x := e.Exclusions()
	if x == nil || !e.taughtAsHospital(site) {
		return
	}
	for class := range taught {
		if taught[class] {
			x.HospitalWithdrawals[class]++
		}
	}
	e.Excluded = x
	e.saveProgress()
}

func (e *Exchange) countAuditMute(at SiteClass) {
	x := e.Exclusions()
	if x == nil {
		return
	}
	x.AuditMutes[at.Class]++
	if e.taughtAsHospital(at.Site) {
		x.HospitalAuditMutes[at.Class]++
	}
	e.Excluded = x
	e.saveProgress()
}

// taughtAsHospital is also true of a hospital that the operator has made a clinic: models may still hold what it taught.
func (e *Exchange) taughtAsHospital(site uint32) bool {
	if e.Sites[site].Kind == wire.Hospital || e.Sites[site].WasHospital {
		return true
	}
	for number := range e.Shards {
		sh := &e.shards[number]
		if i, ok := e.findSlot(sh, site); ok && sh.receipt(i).Pool == wire.HospitalPool {
			return true
		}
	}
	return false
}
