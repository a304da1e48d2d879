package check

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/lanternway/logitx/internal/wire"
	plain "github.com/lanternway/logitx/test/crosscheck/rule"
	"github.com/lanternway/logitx/test/lab/history"
)

// model is a naive cluster, written from the documents. It is correct but for the one bug that is planted in it.
type model struct {
	history.Header
	// buggy says whether the named bug strikes now.
	buggy func(name string) bool

	// quotaBytes is 0 for no quota. keepsCharging is a bug that, unlike the others, strikes every time.
	quotaBytes    uint64
	keepsCharging bool

	now, ticked time.Duration
	generation  uint32
	withdrawn   map[uint32]bool
	muted       map[uint32]int // the class, by site
	receipts    []*modelReceipt
	versions    [][]modelVersion // by shard
	scores      []*modelScore    // a calibration's id is its place here, from 1
	yielded     int              // how often yielding has lowered a receipt's positives
}

type modelReceipt struct {
	history.Upload
	version, endVersion uint64
	status              string
	ended               time.Duration
	line                wire.Listed
	mutedIn             uint64 // the version, or 0
}

type modelVersion struct {
	generation uint32
	made       time.Duration
	list       []*modelReceipt
}

func (m *model) pastBound(generation uint32) bool {
	return generation+*m.Exchange.StalenessBound < m.generation
}

func (m *model) forgotten(r *modelReceipt) bool {
	return r.endVersion != 0 && m.now-r.ended > time.Duration(m.Exchange.ReceiptRetention)
}

func (m *model) live(shard uint32) []*modelReceipt {
	if vs := m.versions[shard]; len(vs) > 0 {
		return vs[len(vs)-1].list
	}
	return nil
}

// publish makes a shard's next version, without the receipts to which receiptStatus gives an end.
func (m *model) publish(shard uint32, joining *modelReceipt, receiptStatus func(*modelReceipt) string) {
	v, number := modelVersion{generation: m.generation, made: m.now}, uint64(len(m.versions[shard])+1)
	for _, r := range m.live(shard) {
		if f := receiptStatus(r); f != "" {
			r.status, r.endVersion, r.ended = f, number, m.now
		} else if !m.buggy("loses a receipt") {
			v.list = append(v.list, r)
		}
	}
	if joining != nil {
		joining.version, v.list, m.receipts = number, append(v.list, joining), append(m.receipts, joining)
	}
	m.versions[shard] = append(m.versions[shard], v)
}

func (m *model) expired(r *modelReceipt) string {
	if m.pastBound(r.Generation) && !m.buggy("keeps what has expired") || m.pastBound(r.Generation-1) && m.buggy("expires early") {
		return "expired"
	}
	return ""
}

func (m *model) advance(to time.Duration) {
	if m.now = to; m.now-m.ticked < time.Duration(m.Exchange.GenerationPeriod) && !m.buggy("ticks early") {
		return
	}
	m.ticked = m.now
	m.generation++
	for shard := range m.Exchange.Shards {
		old := func(r *modelReceipt) bool { return m.pastBound(r.Generation) }
		fresh := func(r *modelReceipt) bool { return !old(r) }
		if slices.ContainsFunc(m.live(shard), old) && slices.ContainsFunc(m.live(shard), fresh) && !m.buggy("expires late") {
			m.publish(shard, nil, m.expired)
		}
	}
}

func (m *model) withdraw(site uint32) {
	m.withdrawn[site] = true
	for shard := range m.Exchange.Shards {
		if slices.ContainsFunc(m.live(shard), func(r *modelReceipt) bool { return r.Site == site }) {
			m.publish(shard, nil, func(r *modelReceipt) string {
				if r.Site == site {
					return "withdrawn"
				}
				if m.buggy("withdraws without expiring") {
					return ""
				}
				return m.expired(r)
			})
		}
	}
}

func (m *model) mute(site uint32, class int) {
	m.muted = map[uint32]int{site: class}
	for shard, versions := range m.versions {
		for _, r := range m.live(uint32(shard)) {
			if r.Site == site && r.line.Positives[class] != 0 {
				m.versions[shard] = append(versions, modelVersion{versions[len(versions)-1].generation, m.now, m.live(uint32(shard))})
				r.mutedIn = uint64(len(versions) + 1)
			}
		}
	}
}

// rule changes as the run goes on, unless the models are scored: those are fitted at level 1.
func (m *model) rule(number uint64) wire.Rule {
	if m.ValidationItems > 0 {
		return wire.Rule(1 + number/20%2)
	}
	return wire.Rule(number / 20 % 3)
}

func refused(reason wire.Reason) *wire.Answer { return &wire.Answer{Refusal: wire.Refuse(reason, "")} }

func (m *model) receipt(r *modelReceipt) *wire.Receipt {
	id := wire.ReceiptID{Exchange: m.Exchange.Name, Shard: r.Shard, Version: r.version, Site: m.Sites[r.Site].Name}
	receipt := &wire.Receipt{ID: id.String(), Version: r.version, Digest: m.Content(nil, r.Upload).Digest()}
	if m.buggy("gives a wrong digest") {
		receipt.Digest[3]++
	}
	if m.buggy("gives a wrong id") {
		receipt.ID += "x"
	}
	return receipt
}

// known answers for an identity that has counted, and also says whether a later revision has.
func (m *model) known(u history.Upload, lookup bool) (_ *wire.Answer, superseded bool) {
	for _, r := range m.receipts {
		switch {
		case r.Site != u.Site || r.Shard != u.Shard || r.Revision < u.Revision:
		case m.forgotten(r) || m.buggy("forgets early"):
			return refused(wire.TooOld), true
		case r.Revision > u.Revision:
			superseded = true
		case lookup && m.buggy("cannot find a receipt"), !lookup && r.Upload == u && m.buggy("counts a retry again"):
		case r.Upload == u && m.pastBound(u.Generation) && m.buggy("refuses a stale retry"):
			return refused(wire.Stale), false
		case r.Upload == u:
			if m.buggy("makes a version for a retry") {
				for range 20 {
					m.publish(u.Shard, nil, m.expired)
				}
			}
			return &wire.Answer{Receipt: m.receipt(r)}, false
		case !m.buggy("accepts other content"):
			return refused(wire.Conflict), false
		}
	}
	return nil, superseded
}

func (m *model) submit(u history.Upload, lookup bool) *wire.Answer {
	if u.Flaw == history.Malformed && !m.buggy("accepts a malformed upload") {
		return refused(wire.WrongShape)
	}
	answer, superseded := m.known(u, lookup)
	switch {
	case answer != nil:
		return answer
	case m.pastBound(u.Generation) && !m.buggy("accepts a stale upload"), m.pastBound(u.Generation-1) && m.buggy("refuses the bound"):
		return refused(wire.Stale)
	case u.Generation > m.generation && !m.buggy("accepts the future"):
		return refused(wire.FutureGeneration)
	case superseded && !m.buggy("accepts an older revision"), m.buggy("supersedes for nothing"):
		return refused(wire.Superseded)
	case m.withdrawn[u.Site] && !m.buggy("admits a withdrawn site"), m.buggy("withdraws for nothing"):
		return refused(wire.Withdrawn)
	case m.buggy("conflicts with nothing"):
		return refused(wire.Conflict)
	case lookup:
		return refused(wire.NotReceived)
	case m.overQuota(u):
		return refused(wire.OverQuota)
	}
	r := &modelReceipt{Upload: u, status: "live", line: m.issue(u)}
	if class, muted := m.muted[u.Site]; muted && !m.buggy("counts a muted site's new upload") {
		r.line.Positives[class] = 0
	}
	m.publish(u.Shard, r, func(old *modelReceipt) string {
		if old.Site == u.Site && !m.buggy("keeps two voices") {
			return "replaced"
		}
		return m.expired(old)
	})
	if m.buggy("refuses what it accepts") {
		return refused(wire.Malformed)
	}
	answer = &wire.Answer{Receipt: m.receipt(r)}
	if m.buggy("rolls back") {
		m.versions[u.Shard] = m.versions[u.Shard][:r.version-1]
	}
	return answer
}

func (m *model) receiptStatus(r *modelReceipt) (*wire.ReceiptStatus, error) {
	if m.forgotten(r) {
		return nil, wire.Refuse(wire.TooOld, "")
	}
	f := &wire.ReceiptStatus{
		Receipt: *m.receipt(r), Site: m.Sites[r.Site].Name, Shard: r.Shard, Revision: r.Revision, Generation: r.Generation,
		Status: r.status, EndVersion: r.endVersion,
	}
	switch {
	case m.buggy("calls an ended receipt live"):
		f.Status, f.EndVersion = "live", 0
	case r.status == "replaced" && m.buggy("calls a replaced receipt expired"):
		f.Status = "expired"
	case r.status == "expired" && m.buggy("calls an expired receipt replaced"):
		f.Status = "replaced"
	case r.status != "live" && m.buggy("names the wrong end"):
		f.EndVersion--
	}
	return f, nil
}

func (m *model) read(shard uint32, asked uint64, form wire.LabelForm, list bool) (*wire.Version, error) {
	versions, number, kept := m.versions[shard], asked, m.Exchange.PayloadRetention
	if asked == 0 {
		if number = uint64(len(versions)); number > 1 && m.buggy("goes back a version") {
			number--
		}
	}
	if form == wire.NoLabels {
		kept = m.Exchange.ReceiptRetention
	}
	switch {
	case number == 0 || number > uint64(len(versions)) || m.buggy("has no version"):
		return nil, wire.Refuse(wire.NoVersion, "")
	case asked != 0 && asked < uint64(len(versions)) && (m.now-versions[asked].made > time.Duration(kept) || m.buggy("forgets a list")):
		return nil, wire.Refuse(wire.TooOld, "")
	}
	members := versions[number-1].list
	if form != wire.NoLabels && slices.ContainsFunc(members, func(r *modelReceipt) bool { return m.withdrawn[r.Site] && r.endVersion != 0 || r.status == "lost" }) {
		return nil, wire.Refuse(wire.TooOld, "")
	}
	if number > 3 && m.buggy("lists an old version's receipts") {
		members = versions[number-4].list
	}
	if len(members) > 0 && m.buggy("lists a receipt twice") {
		members = append(slices.Clone(members), members[0])
	}
	if len(members) > 1 && m.buggy("leaves out a receipt once") {
		members = members[1:]
	}
	v := &wire.Version{
		Shard: shard, Number: number, Generation: versions[number-1].generation, Shape: m.Shape(),
		Rule: m.rule(number), Receipts: len(members), Form: form, HasList: list,
	}
	m.fill(v, members)
	return v, nil
}

// fill has the labels from the crosscheck's plain form of the rule, so that each checker also checks the other.
func (m *model) fill(v *wire.Version, members []*modelReceipt) {
	var list []plain.Receipt
	for _, r := range members {
		line := r.line
		line.Version = r.version
		if r.mutedIn != 0 && (r.mutedIn <= v.Number || m.buggy("mutes earlier versions")) && !m.buggy("forgets a mute") {
			line.Positives = slices.Clone(line.Positives)
			line.Positives[m.muted[r.Site]] = 0
		}
		list = append(list, m.inputs(line, r.Upload))
		if m.buggy("lists a wrong weight") {
			line.Positives = slices.Clone(line.Positives)
			line.Positives[0]++
		}
		if m.buggy("lists what nobody sent") {
			line.Revision += 1000
		}
		if m.buggy("changes a receipt's weights") {
			line.Quality = make([]byte, len(line.Quality))
		}
		if v.HasList {
			v.List = append(v.List, line)
		}
	}
	if v.Form == wire.NoLabels {
		return
	}
	for c, class := range plain.Labels(int(v.Rule), list, v.Shape.Classes, v.Shape.Items, int(*m.Exchange.HalfLife)) {
		v.Present = append(v.Present, byte(min(len(class), 1)))
		if class == nil {
			class = make([]int, v.Shape.Items)
		}
		if c == 1 && m.buggy("gets one label wrong") {
			class[0] ^= 1
		}
		for _, label := range class {
			if v.Form == wire.CompactLabels {
				v.Labels = append(v.Labels, compact()[label])
			} else {
				v.Labels = binary.LittleEndian.AppendUint16(v.Labels, uint16(label))
			}
		}
	}
	if v.Form == wire.CompactLabels {
		v.Labels = wire.AppendPacked(nil, v.Labels, v.Shape.Classes)
	}
}
