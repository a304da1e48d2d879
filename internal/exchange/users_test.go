package exchange_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

var noon = time.Date(2027, 1, 4, 12, 0, 0, 0, time.UTC)

// An office is a cluster at level 1 in which admin operations are sent with tokens.
type office struct{ *harness }

func newOffice(t *testing.T) office {
	o := office{newHarness(t)}
	o.apply(exchange.Command{SetLevel: &exchange.SetLevel{Level: wire.Level1}})
	return o
}

func (o office) owner(token string) exchange.Principal {
	p, _ := o.state.Principal(wire.HashToken(token))
	return p
}

func (o office) do(by exchange.Principal, a exchange.AdminOp, want wire.Reason) {
	o.t.Helper()
	o.nonce++
	a.By, a.Time, a.AdminOpID = by, noon, exchange.AdminOpID{StampMs: o.state.ClockMs, Nonce: o.nonce}
	refusal := o.apply(exchange.Command{AdminOp: &a}).Refusal
	if refusal == nil && want != "" || refusal != nil && refusal.Reason != want {
		o.t.Fatalf("got %v, want %q", refusal, want)
	}
}

func (o office) add(name string, role wire.Role, token string, lifetime time.Duration, want wire.Reason) {
	o.t.Helper()
	o.do(o.owner("admin"), exchange.AdminOp{AddUser: &wire.NewUser{Name: name, Role: role, TokenHash: wire.HashToken(token), Lifetime: wire.Duration(lifetime)}}, want)
}

func (o office) change(name string, c wire.UserChange, want wire.Reason) {
	o.t.Helper()
	o.do(o.owner("admin"), exchange.AdminOp{ChangeUser: &exchange.ChangeUser{Name: name, UserChange: c}}, want)
}

// wantRoles checks what each token stands for, before and after a restart.
func (o office) wantRoles(roles map[string]wire.Role) {
	o.t.Helper()
	for range 2 {
		for token, want := range roles {
			if got := o.owner(token).Role; got != want {
				o.t.Fatalf("the token %s has the role %q, want %q", token, got, want)
			}
		}
		o.restart()
	}
}

func TestUsersThatAreRefused(t *testing.T) {
	o := newOffice(t)
	o.add("lead", wire.RoleViewer, "first", 0, "")
	o.add("lead", wire.RoleViewer, "first", 0, "")
	o.add("lead", wire.RoleAdmin, "first", 0, wire.Exists)
	o.add("lead", wire.RoleViewer, "first", time.Hour, wire.Exists)
	o.add("Lead", wire.RoleViewer, "other", 0, wire.Exists)
	o.add("ADMIN", wire.RoleViewer, "other", 0, wire.Exists)
	o.add("the cluster", wire.RoleViewer, "other", 0, wire.Malformed)
	o.add("job", wire.RoleSite, "other", 0, wire.Malformed)
	o.add("job", wire.RoleBackup, "admin", 0, wire.Malformed)
	o.add("job", wire.RoleBackup, "other", -time.Hour, wire.Malformed)
	o.change("admin", wire.UserChange{Revoke: true}, wire.Forbidden)
	o.change("job", wire.UserChange{Revoke: true}, wire.NotFound)
	o.change("lead", wire.UserChange{}, wire.Malformed)
	o.change("lead", wire.UserChange{TokenHash: wire.HashToken("admin")}, wire.Malformed)
	o.wantRoles(map[string]wire.Role{"admin": wire.RoleAdmin, "first": wire.RoleViewer, "other": ""})
	if refusal := newHarness(t).state.CheckLevel(&exchange.AdminOp{AddUser: new(wire.NewUser)}); refusal == nil {
		t.Error("level 0 would get a command that the last release cannot read")
	}
}

func TestATokenExpiresByEitherClock(t *testing.T) {
	o := newOffice(t)
	o.add("deputy", wire.RoleAdmin, "first", 2*time.Second, "")
	o.step(1000)
	o.do(o.owner("first"), exchange.AdminOp{AdminTokenHash: new(wire.HashToken("second"))}, "")
	o.step(999)
	o.wantRoles(map[string]wire.Role{"admin": wire.RoleAdmin, "first": "", "second": wire.RoleAdmin})
	open := o.owner("second")
	for passed, want := range map[time.Duration]string{time.Second: wire.UserActive, 2 * time.Second: wire.UserExpired} {
		now := noon.Add(passed)
		refusal := o.state.CheckExpiry(open, func() time.Time { return now })
		if state := o.state.DescribeUsers(now)[1].State; state != want || (refusal != nil) != (want == wire.UserExpired) {
			t.Errorf("after %s on a node's clock the user is %s, and gets %v", passed, state, refusal)
		}
	}
	o.step(1)
	o.wantRoles(map[string]wire.Role{"second": ""})
	o.do(open, exchange.AdminOp{Note: "late"}, wire.BadToken)

	o.change("deputy", wire.UserChange{TokenHash: wire.HashToken("third")}, "")
	o.step(1000)
	o.wantRoles(map[string]wire.Role{"third": wire.RoleAdmin})
	o.step(1000)
	o.wantRoles(map[string]wire.Role{"third": ""})
}

func TestARequestOfAFormerUserDoesNotPassForItsSuccessors(t *testing.T) {
	o := newOffice(t)
	for i := range exchange.MaxUsers {
		o.add(fmt.Sprint("user", i), wire.RoleAdmin, fmt.Sprint(i), 0, "")
	}
	o.add("new", wire.RoleAdmin, "new", 0, wire.TooLarge)
	open := o.owner("7")
	o.change("user7", wire.UserChange{Revoke: true}, "")
	o.add("user7", wire.RoleAdmin, "7", 0, "") // a repeat brings no token back
	o.add("new", wire.RoleAdmin, "new", 0, "")
	o.do(open, exchange.AdminOp{Note: "late"}, wire.BadToken)
	o.change("user8", wire.UserChange{Revoke: true}, "")
	o.add("user8", wire.RoleViewer, "demoted", 0, "")
	o.wantRoles(map[string]wire.Role{"7": "", "8": "", "9": wire.RoleAdmin, "new": wire.RoleAdmin, "demoted": wire.RoleViewer})
}

func TestARestoreEndsEveryUsersTokenAndAnOverrideNone(t *testing.T) {
	o := newOffice(t)
	o.add("deputy", wire.RoleAdmin, "deputy", 0, "")
	o.apply(exchange.Command{Genesis: &exchange.Genesis{AdminTokenHash: wire.HashToken("admin"), Incarnation: 10}})
	o.wantRoles(map[string]wire.Role{"deputy": wire.RoleAdmin})
	o.apply(exchange.Command{Genesis: &exchange.Genesis{AdminTokenHash: wire.HashToken("admin"), Incarnation: 20, Provisional: true}})
	o.wantRoles(map[string]wire.Role{"deputy": ""})
}

func TestARestoredUserHasNoExpiryUntilItsNextToken(t *testing.T) {
	o := newOffice(t)
	o.add("lead", wire.RoleViewer, "first", time.Hour, "")
	o.apply(exchange.Command{Genesis: &exchange.Genesis{AdminTokenHash: wire.HashToken("admin"), Incarnation: 1, Provisional: true}})
	o.apply(exchange.Command{BeginIncarnation: &exchange.BeginIncarnation{After: 1, Incarnation: 2}})
	if u := o.state.DescribeUsers(noon)[1]; u.State != wire.UserRevoked || !u.Expires.IsZero() {
		t.Errorf("the restored user is %+v", u)
	}
	o.change("lead", wire.UserChange{TokenHash: wire.HashToken("second")}, "")
	o.wantRoles(map[string]wire.Role{"first": "", "second": wire.RoleViewer})
	if u := o.state.DescribeUsers(noon)[1]; u.State != wire.UserActive || !u.Expires.Equal(noon.Add(time.Hour)) {
		t.Errorf("with a new token the user is %+v", u)
	}
	for age, want := range map[time.Duration]wire.Reason{time.Hour - time.Second: "", time.Hour: wire.BadToken} {
		if got := o.state.CheckExpiry(o.owner("second"), func() time.Time { return noon.Add(age) }); reasonOf(got) != want {
			t.Errorf("after %s the new token gets %v", age, got)
		}
	}
}

func TestAReplacedTokenIsNeverIssuedAgain(t *testing.T) {
	o := newOffice(t)
	o.add("deputy", wire.RoleAdmin, "first", 0, "")
	o.change("deputy", wire.UserChange{TokenHash: wire.HashToken("second")}, "")
	o.change("deputy", wire.UserChange{Revoke: true}, "")
	o.restart()
	o.add("deputy", wire.RoleAdmin, "first", 0, wire.Malformed)
	o.change("deputy", wire.UserChange{TokenHash: wire.HashToken("first")}, wire.Malformed)
	o.wantRoles(map[string]wire.Role{"first": "", "second": ""})
}

func TestAListFollowsOnlyWhatItsHistoryTookOver(t *testing.T) {
	o := newOffice(t)
	before := o.revocations()
	o.apply(exchange.Command{Genesis: &exchange.Genesis{AdminTokenHash: wire.HashToken("admin"), Incarnation: 10}})
	o.apply(exchange.Command{BeginIncarnation: &exchange.BeginIncarnation{After: 10, Incarnation: 20}})
	o.restart()
	after := o.revocations()
	for point, want := range map[wire.AuditPoint]bool{
		before.AuditPoint: true, {Incarnation: 10, AuditEntries: before.AuditEntries + 1}: true, after.AuditPoint: true,
		{Incarnation: before.Incarnation, AuditEntries: before.AuditEntries + 1}: false, {Incarnation: 15}: false,
	} {
		if after.Follows(point) != want {
			t.Errorf("whether the list follows %v should be %t", point, want)
		}
	}
}
