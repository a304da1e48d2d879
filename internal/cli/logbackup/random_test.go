package logbackup

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	gocmp "github.com/google/go-cmp/cmp"

	"github.com/lanternway/logitx/internal/consensus/blend"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

var (
	firstSeed = flag.Uint64("first", 1, "the first seed of the random restores")
	seeds     = flag.Uint64("seeds", 60, "how many seeds of the random restores to play")
)

// A play is a random life of a cluster, with a follower.
type play struct {
	*tape
	*rand.Rand
	// sent has every upload that got a receipt, as its site remembers it.
	sent []receipted
	// revisions has the latest of each exchange and site.
	revisions map[[2]uint32]uint64
	// drawn counts what the rules have not refused, by kind.
	drawn map[string]int
	// moments has the cluster as it was at the end of each record.
	moments []moment
}

type receipted struct {
	exchange.Upload
	version uint64
}

type moment struct {
	segment string
	bytes   int64
	sent    int
	// confirmed is the number of acts that were confirmed before the next record was whole.
	confirmed uint64
	decisions string
	shards    map[[2]uint32]shardView
}

// decisions has all that an administrator can decide, but for what every restore ends: invitations, and the tokens of users.
func decisions(s *exchange.State) string {
	var all []any
	for _, u := range s.Users {
		if !u.Revoked || u.NeedsToken {
			all = append(all, u.Name, u.Role, u.Lifetime)
		}
	}
	for _, e := range s.Exchanges {
		all = append(all, e.Name, e.Deleted, e.Settings, e.Manifest, e.Generation, e.ForbidFixedModels, e.Validation, e.TestedAudit(), e.Readers)
		for _, site := range e.Sites {
			_, works := s.Principal(site.TokenHash)
			all = append(all, site.Name, site.TokenHash, works, site.Withdrawn, site.ReleasedBeforeS, site.Kind, site.Region, site.PositivesCap,
				site.OwnQuotaBytes, site.Scores, site.Models, site.WithdrawnUploads)
			for _, m := range site.Mutes {
				m.BelowVersion = 0 // the opening extends it to the uploads that the restore has undone
				all = append(all, m)
			}
		}
	}
	return string(must(json.MarshalIndent(all, "", " ")))
}

// A shardView is all that the labels of a shard's newest version are made of.
type shardView struct {
	Uploads  []blend.Upload
	number   uint64
	rule     wire.Rule
	halfLife uint32
	shape    wire.Shape
}

func viewShards(s *exchange.State) map[[2]uint32]shardView {
	views := map[[2]uint32]shardView{}
	for _, e := range s.Existing() {
		for shard := range e.Shards {
			var v exchange.Version
			if e.Newest(shard, &v) != nil || e.FindCalibrations(&v) != nil {
				continue
			}
			view := shardView{number: v.Number, rule: v.Rule, halfLife: e.HalfLifeOf(&v), shape: e.ShapeWith(v.Classes)}
			for i, l := range v.List {
				view.Uploads = append(view.Uploads, blend.Upload{
					Site: v.Sites[i], Version: l.Version, Digest: v.Digests[i], Generation: l.Generation, Pool: l.Pool, Group: l.Group,
					Calibration: v.Calibrations[i], Positives: slices.Clone(l.Positives), Quality: slices.Clone(l.Quality),
				})
			}
			views[[2]uint32{e.ID, shard}] = view
		}
	}
	return views
}

// labels has those of each class that has any, by class. A version may have more classes than another, with no labels in them.
func (v shardView) labels(t *testing.T, payloads map[wire.Digest]wire.Content) map[int][]byte {
	byClass := map[int][]byte{}
	if len(v.Uploads) == 0 {
		return byClass
	}
	labels := must(blend.Blend(v.shape, v.halfLife, v.rule, v.Uploads, func(digests []wire.Digest, use func(int, ...wire.Content)) error {
		for i, d := range digests {
			content := payloads[d]
			if content == nil {
				t.Fatalf("a version lists %s, whose content the cluster does not have", d)
			}
			classes, items := (len(content)-4)/(1+v.shape.Items), v.shape.Items
			positives, values := make([]byte, v.shape.Classes), make([]byte, v.shape.Values())
			copy(positives, content[4:4+classes])
			copy(values, content[4+classes:][:classes*items])
			use(i, wire.NewContent(content.Generation(), positives, values))
		}
		return nil
	}))
	for class, exact := range slices.Collect(slices.Chunk(labels.Exact, 2*v.shape.Items)) {
		if labels.Present[class] == 1 {
			byClass[class] = exact
		}
	}
	return byClass
}

func (p *play) saveAndNote() {
	p.tick(0)
	saved := p.save()
	now := moment{segment: p.segment.file.Name(), bytes: p.segment.stored.Bytes, sent: len(p.sent), decisions: decisions(p.state), shards: viewShards(p.state)}
	if p.IntN(4) > 0 && p.noteSaved(saved) == nil {
		p.drawn["LogSaved"]++
	}
	if p.state.LogBackup.InUse {
		now.confirmed = p.state.LogBackup.AuditEntries
	}
	p.moments = append(p.moments, now)
}

func (p *play) run() {
	for _, name := range []string{"x", "y"} {
		p.act("", p.creating(name))
		for range 5 {
			p.act(name, p.enrolling(wire.RoleSite))
		}
	}
	for range p.IntN(60) {
		p.drawCommand()
	}
	p.takeFull()
	p.saveAndNote()
	for range 50 + p.IntN(250) {
		p.drawCommand()
		switch p.IntN(100) {
		case 0:
			p.segment.close()
		case 1:
			p.saveAndNote()
			p.beginChain(true)
		case 2:
			if !p.chain.hasFull() {
				p.takeFull()
				p.moments = nil // a cut cannot take back what a full backup has
				p.saveAndNote()
			}
		case 3, 4, 5, 6, 7, 8, 9, 10, 11, 12:
			p.saveAndNote()
		}
	}
	p.saveAndNote()
}

// cut ends the saved log at any byte, and gives the last moment that is whole.
func (p *play) cut(whole int) moment {
	last := p.moments[whole]
	path, size := last.segment, last.bytes
	if whole+1 < len(p.moments) {
		next := p.moments[whole+1]
		if next.segment != path {
			path, size = next.segment, 0
		}
		size += p.Int64N(next.bytes - size)
	}
	ensure(os.Truncate(path, size))
	for _, c := range must(listChains(p.dir)) {
		for _, later := range must(c.segments()) {
			if later > path {
				ensure(os.Remove(later))
			}
		}
	}
	return last
}

// sendAgain has the sites send, in any order and some twice, whatever the restored cluster lacks of the uploads that had receipts.
// It gives why the uploads that did not return were refused, by exchange, shard and site.
func (p *play) sendAgain(c *model, sent []receipted, savedUploads int) map[[3]uint32]wire.Reason {
	var again []exchange.Upload
	for i, r := range sent {
		u := r.Upload
		e := c.state.Exchanges[u.Exchange]
		u.Serial, u.Replaces = e.Sites[u.Site].Serial, r.version
		isLost := slices.ContainsFunc(e.LostSlots(u.Site), func(lost exchange.Row) bool { return lost.Shard == u.Shard && lost.Version == r.version })
		if isLost {
			u.Revision++
		}
		if isLost || i >= savedUploads || p.IntN(10) == 0 {
			again = append(again, slices.Repeat([]exchange.Upload{u}, 1+p.IntN(2))...)
		}
	}
	p.Shuffle(len(again), func(i, j int) { again[i], again[j] = again[j], again[i] })
	refused := map[[3]uint32]wire.Reason{}
	for batch := range slices.Chunk(again, 1+p.IntN(5)) {
		batch = slices.DeleteFunc(slices.Clone(batch), func(u exchange.Upload) bool {
			isRevoked := c.state.Exchanges[u.Exchange].Sites[u.Site].Revoked
			if isRevoked {
				refused[[3]uint32{u.Exchange, u.Shard, u.Site}] = wire.BadToken
			}
			return isRevoked
		})
		for i, v := range c.apply(exchange.Command{Record: c.record(batch...)}).Verdicts {
			u := batch[i]
			if v.Refusal == nil && !v.Retried {
				c.payloads[u.Digest] = p.payloads[u.Digest]
				p.drawn["an upload that returned"]++
			} else if v.Refusal != nil && v.Refusal.Reason == wire.FixedModel {
				refused[[3]uint32{u.Exchange, u.Shard, u.Site}] = v.Refusal.Reason
			}
		}
	}
	return refused
}

func TestARestoreFromALogThatIsCutAnywhereUndoesNoConfirmedActAndGivesTheSameLabels(t *testing.T) {
	if testing.Short() {
		t.Skip("it replays many logs")
	}
	drawn, ran := map[string]int{}, uint64(0)
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			p := &play{tape: newModel(t).newTape(), Rand: rand.New(rand.NewPCG(seed, 0)), revisions: map[[2]uint32]uint64{}, drawn: drawn}
			ran++
			p.run()
			p.checkRestore(t, seed%3 == 0)
		})
	}
	t.Log(drawn)
	for _, kind := range append(kindsOfCommand(), "an upload that returned", "a shard with equal labels") {
		if ran >= 60 && drawn[kind] == 0 {
			t.Errorf("no seed has had %s", kind)
		}
	}
}

// With endsInUploads, the cluster's last commands are uploads, and the cut is among those. They must all return.
func (p *play) checkRestore(t *testing.T, endsInUploads bool) {
	whole := p.IntN(len(p.moments))
	if endsInUploads {
		first := len(p.moments) - 1
		for range 5 {
			for range 6 {
				p.upload()
			}
			p.saveAndNote()
		}
		whole = first + p.IntN(5)
	}
	last := p.cut(whole)
	want := last
	if endsInUploads {
		want = p.moments[len(p.moments)-1]
	}
	_, out, err := replayOf(t, p.dir)
	ensure(err)
	c := p.restore(out)

	p.saveRows()
	c.saveRows()
	lostLog, restoredLog := must(p.store.AuditEntries()), must(c.store.AuditEntries())
	if diff := gocmp.Diff(lostLog[:last.confirmed], restoredLog[:min(last.confirmed, uint64(len(restoredLog)))]); diff != "" {
		t.Errorf("confirmed acts are missing from the audit log:\n%s", diff)
	}
	if diff := gocmp.Diff(last.decisions, decisions(c.state)); diff != "" {
		t.Errorf("decisions are undone:\n%s", diff)
	}
	restored := viewShards(c.state)
	for _, view := range restored {
		view.labels(t, c.payloads) // no version may wait for a payload that was never saved
	}

	refused := p.sendAgain(c, p.sent[:want.sent], last.sent)
	c.reload()
	got := viewShards(c.state)
	for _, key := range slices.SortedFunc(maps.Keys(want.shards), func(a, b [2]uint32) int { return slices.Compare(a[:], b[:]) }) {
		view, e := want.shards[key], c.state.Exchanges[key[0]]
		// A shard keeps stale uploads until it gets a new version. And no restore brings back what its site may no longer send.
		number := got[key].number
		if number == uint64(c.state.Incarnation)<<22 { // the incarnation's first version only repeats the backup's
			number = c.backedUp[key].number
		}
		isRenewed := number != view.number
		view.halfLife = got[key].halfLife // any new version takes up one that has been changed
		view.Uploads = slices.DeleteFunc(slices.Clone(view.Uploads), func(u blend.Upload) bool {
			wasKept := slices.ContainsFunc(restored[key].Uploads, func(kept blend.Upload) bool { return kept.Version == u.Version })
			return isRenewed && u.Generation < e.Clock().OldestAccepted || !wasKept && refused[[3]uint32{key[0], key[1], u.Site}] != ""
		})
		if diff := gocmp.Diff(view.labels(t, p.payloads), got[key].labels(t, c.payloads)); diff != "" || len(view.Uploads) != len(got[key].Uploads) {
			t.Errorf("shard %d of exchange %s has other labels. It lists (-lost +restored):\n%s", key[1], e.Name, gocmp.Diff(view.Uploads, got[key].Uploads))
		} else if isRenewed && len(view.Uploads) > 0 {
			p.drawn["a shard with equal labels"]++
		}
		if got[key].number>>22 != uint64(c.state.Incarnation) || isRenewed && number != got[key].number {
			t.Errorf("version %d, which is like %d, is not a new one of history %d", got[key].number, number, c.state.Incarnation)
		}
	}
}
