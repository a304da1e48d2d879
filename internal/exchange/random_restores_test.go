package exchange_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// A drawnLife gives a cluster random operations, and remembers what its sites would.
type drawnLife struct {
	*cluster
	*rand.Rand
	tokens []string
	// models has each site's present one, by exchange and name. receipts has all uploads that got one.
	models   map[string]exchange.Upload
	receipts []sentUpload
}

type sentUpload struct {
	exchange, site string
	exchange.Upload
}

func newDrawnLife(t *testing.T, seed uint64) *drawnLife {
	return &drawnLife{
		cluster: newCluster(t, wire.Level(seed%3)), Rand: rand.New(rand.NewPCG(seed, 1)),
		tokens: []string{"admin", "site-0", "site-1", "site-2"}, models: map[string]exchange.Upload{},
	}
}

func (l *drawnLife) newToken() string {
	l.tokens = append(l.tokens, fmt.Sprint("token-", len(l.tokens)))
	return l.tokens[len(l.tokens)-1]
}

func (l *drawnLife) draw(steps int) {
	for range steps {
		name := []string{"x", "x", "y"}[l.IntN(3)]
		e, unknown := l.state.Exchange(name)
		var a exchange.AdminOp
		switch k := l.IntN(100); {
		case unknown != nil:
			a = creating(name)
		case k < 5 || len(e.Sites) == 0:
			a = enrolling([]wire.Role{wire.RoleSite, wire.RoleSite, wire.RoleReader}[l.IntN(3)], fmt.Sprint("member-", l.IntN(4)), l.newToken())
		case k < 55:
			l.upload(e, e.Sites[l.IntN(len(e.Sites))])
			continue
		case k < 62:
			l.pass(1)
			continue
		case k < 85:
			a = amendingSite(e.Sites[l.IntN(len(e.Sites))].Name, l.amendment(e))
		case k < 93:
			a = l.change(e)
		case k < 99:
			a = l.otherToken(e)
		default:
			a = deleting
		}
		if l.state.CheckLevel(&a) == nil {
			_ = l.try(name, a) // some are refused
		}
	}
}

func (l *drawnLife) upload(e *exchange.Exchange, site *exchange.Site) {
	key := fmt.Sprint(e.ID, site.Name)
	u, known := l.models[key]
	if !known || l.IntN(3) == 0 {
		u = exchange.Upload{Revision: u.Revision + 1, Generation: e.Generation, Positives: slices.Repeat([]byte{1}, len(e.Classes))}
		u.For = heeded(l.state, wire.MadeFor{Identity: e.Identity})
		l.models[key] = u
	}
	u.Shard = l.Uint32N(e.Shards)
	if l.sendAs(site.TokenHash, u) == "" {
		l.receipts = append(l.receipts, sentUpload{fmt.Sprint(e.Name, e.Identity), site.Name, u})
	}
}

func (l *drawnLife) amendment(e *exchange.Exchange) wire.Amendment {
	switch l.IntN(8) {
	case 0:
		return wire.Amendment{TokenHash: wire.HashToken(l.newToken())}
	case 1:
		return wire.Amendment{Kind: []string{wire.Clinic, wire.Hospital}[l.IntN(2)], Region: new([]string{"", "north", "south"}[l.IntN(3)])}
	case 2:
		return wire.Amendment{PositivesCap: new(uint32(1) << l.IntN(4)), QuotaBytes: new(l.Uint64N(3) << 30)}
	case 3, 4:
		return wire.Amendment{Mute: &wire.MuteChange{Class: e.Classes[l.IntN(len(e.Classes))], Undo: l.IntN(2) == 0}}
	}
	return []wire.Amendment{withdrawal, erasure, revocation, admission, admission, admission, admission}[l.IntN(7)]
}

func (l *drawnLife) change(e *exchange.Exchange) exchange.AdminOp {
	seconds := func(most int) wire.Duration { return wire.Duration(time.Duration(1+l.IntN(most)) * time.Second) }
	x := e.Describe()
	switch pinned := x.WholeManifest(); l.IntN(6) {
	case 0:
		return changing(wire.ExchangeChange{StalenessBound: new(l.Uint32N(9)), HalfLife: new(1 + l.Uint32N(4))})
	case 1:
		return changing(wire.ExchangeChange{GenerationPeriod: seconds(2), ReceiptRetention: 1000 * seconds(9), PayloadRetention: seconds(4)})
	case 2:
		return changing(wire.ExchangeChange{AddClasses: []string{fmt.Sprint("class-", len(e.Classes))}})
	case 3:
		c := wire.ExchangeChange{Shards: e.Shards + 1}
		if pinned != (wire.Digest{}) {
			c.Manifest = &wire.ManifestExtension{Digest: digestOf(c.Shards), Extends: pinned}
		}
		return changing(c)
	case 4:
		return exchange.AdminOp{Manifest: new(digestOf("items"))}
	}
	return changing(wire.ExchangeChange{ForbidFixedModels: new(l.IntN(2) == 0), SiteQuotaBytes: (1 + l.Uint64N(3)) << 30})
}

// otherToken adds, replaces or revokes that of a user, the administrator or a reader.
func (l *drawnLife) otherToken(e *exchange.Exchange) exchange.AdminOp {
	user, hash := fmt.Sprint("user-", l.IntN(2)), wire.HashToken(l.newToken())
	change := []wire.UserChange{{Revoke: true}, {TokenHash: hash}}[l.IntN(2)]
	switch k := l.IntN(4); {
	case k == 0:
		return exchange.AdminOp{AdminTokenHash: &hash}
	case k == 1:
		return exchange.AdminOp{ChangeUser: &exchange.ChangeUser{Name: user, UserChange: change}}
	case k == 2 && len(e.Readers) > 0:
		return exchange.AdminOp{Amend: &exchange.Amend{Role: wire.RoleReader, Name: e.Readers[0].Name, Amendment: wire.Amendment{Revoke: change.Revoke, TokenHash: change.TokenHash}}}
	}
	return exchange.AdminOp{AddUser: &wire.NewUser{Name: user, Role: wire.RoleAdmin, TokenHash: hash}}
}

// recovered draws a backup, at any level, and a later list. It gives the cluster after two restores or overrides.
func (l *drawnLife) recovered(beforeLevel2 int) *cluster {
	l.draw(beforeLevel2)
	backup := l.backup()
	l.raise(wire.Level2)
	l.draw(30)
	if l.IntN(2) == 0 {
		backup = l.backup()
	}
	l.draw(70)
	c := l.cluster
	for range 2 {
		if l.IntN(3) == 0 {
			c = c.override(backup, c.list())
		} else {
			c = c.restore(backup, c.list())
		}
		if l.IntN(2) == 0 {
			backup = c.backup()
		}
	}
	return c
}

func describeAll(c *cluster) map[string]any {
	all := map[string]any{}
	for _, e := range c.state.Existing() {
		x := e.Describe()
		// The labels are secret, and so is the key of the proofs.
		x.Incarnation, x.Proof, x.ValidationSet, x.ValidationItems, x.AwaitedValidationSet = 0, 0, "", 0, ""
		x.ReturnedTo = 0 // it tells of the restore itself
		all[e.Name], all[e.Name+" exclusions"] = x, e.Exclusions()
		for id, site := range e.Sites {
			d, line := e.DescribeSite(uint32(id)), e.Weigh(uint32(id), 1)
			all[e.Name+" "+site.Name] = fmt.Sprint(d.Kind, d.Region, d.Revoked, d.Withdrawn, d.PositivesCap, d.QuotaBytes, d.Mutes, site.TokenHash, line.Pool, line.Group)
		}
		for _, reader := range e.Readers {
			all[e.Name+" reader "+reader.Name] = fmt.Sprint(reader.Revoked, reader.TokenHash)
		}
	}
	return all
}

// freshUploads gives the revision and positives of each that counts, unless its site can no longer send it.
func freshUploads(c *cluster) map[string]any {
	all := map[string]any{}
	for _, e := range c.state.Existing() {
		for shard := range e.Shards {
			for r, weights := range e.LiveRows(shard) {
				if site := e.Sites[r.Site]; r.Generation >= e.Clock().OldestAccepted && !site.Revoked {
					all[fmt.Sprint(e.Name, " ", site.Name, " ", shard)] = fmt.Sprint(r.Revision, weights[:len(e.Classes)])
				}
			}
		}
	}
	return all
}

func wantSame(t *testing.T, what string, lost, restored map[string]any) {
	t.Helper()
	if diff := cmp.Diff(lost, restored); diff != "" {
		t.Fatalf("%s (-lost +restored):\n%s", what, diff)
	}
}

func seedsOfRestores() uint64 {
	if testing.Short() {
		return 12
	}
	return 60
}

func TestRestoresWithAListAndTheSitesUploadsGiveBackTheLostCluster(t *testing.T) {
	t.Parallel()
	answers := map[wire.Reason]int{}
	for seed := range seedsOfRestores() {
		lost := newDrawnLife(t, seed)
		c := lost.recovered(30)
		wantSame(t, fmt.Sprint("the descriptions of seed ", seed), describeAll(lost.cluster), describeAll(c))
		for _, i := range lost.Perm(len(lost.receipts)) {
			sent := lost.receipts[i]
			for _, e := range lost.state.Existing() {
				if id, unknown := e.SiteID(sent.site); unknown == nil && fmt.Sprint(e.Name, e.Identity) == sent.exchange {
					answers[c.sendAs(e.Sites[id].TokenHash, sent.Upload)]++
				}
			}
		}
		c.reload()
		wantSame(t, fmt.Sprint("the uploads of seed ", seed), freshUploads(lost.cluster), freshUploads(c))
		c.pass(2) // which compares the hashes with those of a replica that has not restarted
	}
	want := []wire.Reason{"", wire.BadToken, wire.Stale, wire.Superseded}
	if !slices.Equal(slices.Sorted(maps.Keys(answers)), want) {
		t.Errorf("the uploads that were sent again got %v", answers)
	}
}

func TestNoEndedTokenIsEverPutInForceAgain(t *testing.T) {
	t.Parallel()
	offered := 0
	for seed := range seedsOfRestores() / 3 {
		lost := newDrawnLife(t, seed)
		restored := lost.recovered(0)
		everWorked, replay := map[string]bool{}, newHarness(t)
		for _, step := range lost.log {
			step(replay)
			for _, token := range lost.tokens {
				_, known := replay.state.Principal(wire.HashToken(token))
				everWorked[token] = everWorked[token] || known
			}
		}
		ended := slices.DeleteFunc(lost.tokens, func(token string) bool { return !everWorked[token] || lost.works(token) })
		for _, c := range []*cluster{lost.cluster, restored} {
			offerEverywhere(c, seed, ended)
		}
		offered += len(ended)
	}
	if offered < 20 {
		t.Errorf("only %d tokens had ended", offered)
	}
}

func offerEverywhere(c *cluster, seed uint64, tokens []string) {
	invitation := &wire.Invitation{SecretHash: digestOf("secret"), Lifetime: wire.Duration(time.Hour)}
	c.must("z", creating("z"), enrolling(wire.RoleSite, "host", "host"), amendingSite("host", wire.Amendment{Invite: invitation}),
		exchange.AdminOp{AddUser: &wire.NewUser{Name: "host", Role: wire.RoleViewer, TokenHash: digestOf("user")}})
	for _, token := range tokens {
		hash := wire.HashToken(token)
		for way, a := range []exchange.AdminOp{
			enrolling(wire.RoleSite, "guest", token), enrolling(wire.RoleReader, "guest", token), amendingSite("host", wire.Amendment{TokenHash: hash}),
			{Join: &exchange.Join{Name: "host", SecretHash: invitation.SecretHash, TokenHash: hash}}, {AdminTokenHash: &hash},
			{AddUser: &wire.NewUser{Name: "guest", Role: wire.RoleViewer, TokenHash: hash}},
			{ChangeUser: &exchange.ChangeUser{Name: "host", UserChange: wire.UserChange{TokenHash: hash}}},
		} {
			if c.try("z", a) == nil || c.works(token) {
				c.t.Fatalf("seed %d, history %d: way %d has put %s in force again", seed, c.state.Incarnation, way, token)
			}
		}
	}
}

func TestTheFirstOfManyReplacedTokensStaysEnded(t *testing.T) {
	c := newCluster(t, wire.Level2)
	c.must("", exchange.AdminOp{AddUser: &wire.NewUser{Name: "job", Role: wire.RoleViewer, TokenHash: wire.HashToken("first")}})
	for i := range 2001 {
		c.must("", exchange.AdminOp{ChangeUser: &exchange.ChangeUser{Name: "job", UserChange: wire.UserChange{TokenHash: digestOf(i)}}})
	}
	offerEverywhere(c, 0, []string{"first"})
}

func TestTheUpgradeEndsARevokedTokenThatHadComeBack(t *testing.T) {
	c := newCluster(t, wire.Level1)
	c.amend("site-0", revocation)
	c.amend("site-1", revocation)
	c.must("x", deleting, creating("x"), enrolling(wire.RoleSite, "site-0", "site-0"))
	c.raise(wire.Level2)
	c.reload()
	offerEverywhere(c, 0, []string{"site-0", "site-1"})
}
