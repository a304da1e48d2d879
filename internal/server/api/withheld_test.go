package api_test

import (
	"bytes"
	"compress/zlib"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"reflect"
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/cluster"
)

// A network has a hospital and three clinics, which have uploaded to shard 0 in this order, and a reader.
type network struct {
	admin   *client.Client
	callers map[string]*uploadRig
}

var members = []wire.Enrolment{{Name: "general", Kind: "hospital"}, {Name: "hill", Region: "north"}, {Name: "lake", Region: "north"}, {Name: "port", Region: "south"}}

func startNetwork(t *testing.T, lists cluster.ListThresholds) network {
	credentials := cluster.StartTest(t, cluster.Options{Nodes: 1, Lists: lists}).Admin()
	ann := newUploadRig(t, credentials, "x")
	n := network{admin: need(client.New(credentials, client.Options{})), callers: map[string]*uploadRig{"ann": ann}}
	t.Cleanup(n.admin.Close)
	as := func(name, token string) wire.Digest {
		r := *ann
		r.site.Token = token
		n.callers[name] = &r
		return wire.HashToken(token)
	}
	as("admin", credentials.Token)
	need(n.admin.EnrolReaders(t.Context(), "x", []wire.Enrolment{{Name: "student", TokenHash: as("student", wire.NewToken())}}))
	for _, e := range members {
		e.TokenHash = as(e.Name, wire.NewToken())
		need(n.admin.EnrolSites(t.Context(), "x", []wire.Enrolment{e}))
		n.callers[e.Name].upload(0, frame(0, 1, rigShape, 0, wire.Plain))
	}
	return n
}

func (r *uploadRig) version(path string, header ...string) *wire.Version {
	_, body := r.do(0, "GET", path, nil, append(header, "Accept", wire.MediaVersion)...)
	return need(wire.ParseVersion(body))
}

// seenBy is what a caller may know of the administrator's list.
func seenBy(name string, whole []wire.Listed) []wire.Listed {
	list := slices.Clone(whole)
	for i, r := range list {
		if name != "admin" && name != r.Site {
			list[i] = wire.Listed{
				Site: r.Site, Version: r.Version, Revision: r.Revision, Generation: r.Generation, Calibration: r.Calibration,
				Pool: wire.WithheldPool, Positives: []byte{0, 0}, Quality: []byte{0, 0},
			}
		}
	}
	return list
}

func TestAListShowsASiteNeitherTheKindNorTheRegionOfAnother(t *testing.T) {
	for name, lists := range map[string]cluster.ListThresholds{"short": {}, "sent as changes": {SentAsChanges: 1}, "followed": {SentAsChanges: 1, Followed: 1}} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, lists)
			held := map[string]*wire.SharedList{}
			for caller := range n.callers {
				held[caller] = new(wire.SharedList)
			}
			// check gives the number of changes that each caller was sent.
			check := func() map[string]int {
				whole, changes := n.callers["admin"].version("/shards/0?list=true"), map[string]int{}
				if whole.List[0].Pool != wire.HospitalPool || whole.List[0].Quality[0] == 0 {
					t.Fatalf("the administrator got %+v", whole.List)
				}
				for caller, r := range n.callers {
					want := *whole
					want.List = seenBy(caller, whole.List)
					for _, path := range []string{"/shards/0?list=true", fmt.Sprintf("/shards/0/versions/%d?labels=exact", whole.Number)} {
						if got := r.version(path); !reflect.DeepEqual(*got, want) {
							t.Errorf("%s got %+v for %s", caller, got.List, path)
						}
						var got wire.VersionJSON
						if _, body := r.do(0, "GET", path, nil); json.Unmarshal(body, &got) != nil || !reflect.DeepEqual(got, need(want.JSON("x"))) {
							t.Errorf("%s got %+v for %s in JSON", caller, got.Receipts, path)
						}
					}
					v := r.version(fmt.Sprint("/shards/0?list=true&since=", held[caller].Number()))
					if v.Changes != nil {
						held[caller] = need(held[caller].Rebuild(v))
						changes[caller] = len(v.Changes.Changes)
						v.List = slices.Collect(held[caller].Receipts())
					}
					if !reflect.DeepEqual(v.List, want.List) {
						t.Errorf("%s rebuilt %+v", caller, v.List)
					}
				}
				return changes
			}
			check()
			n.callers["hill"].upload(0, frame(0, 2, rigShape, 1, wire.Plain))
			check()
			need(0, n.admin.AmendSite(t.Context(), "x", "lake", wire.Amendment{Mute: &wire.MuteChange{Class: "a"}}))
			if changes := check(); changes["student"] != 0 || changes["hill"] != 0 || changes["lake"] != min(lists.SentAsChanges, 1) {
				t.Errorf("after lake's mute, the callers were sent so many changes: %v", changes)
			}
			need(0, n.admin.AmendSite(t.Context(), "x", "port", wire.Amendment{Withdraw: new(true)}))
			check()
			if got := n.callers["student"].version("/shards/0/versions/2"); !reflect.DeepEqual(got.List, seenBy("student", n.callers["admin"].version("/shards/0/versions/2").List)) {
				t.Errorf("an earlier version lists %+v", got.List)
			}
		})
	}
}

func TestAnAuditorsListIsWholeAndAViewersTokenOpensNone(t *testing.T) {
	n := startNetwork(t, cluster.ListThresholds{})
	for _, role := range []wire.Role{wire.RoleAuditor, wire.RoleViewer} {
		need(0, n.admin.AddUser(t.Context(), wire.NewUser{Name: string(role), Role: role, TokenHash: wire.HashToken(string(role))}))
	}
	auditor := *n.callers["admin"]
	auditor.site.Token = "auditor"
	if got, want := auditor.version("/shards/0?list=true"), n.callers["admin"].version("/shards/0?list=true"); !reflect.DeepEqual(got, want) {
		t.Errorf("the auditor got %+v", got.List)
	}
	if answer, _ := n.callers["hill"].do(0, "GET", "/shards/0?list=true", nil, wire.AdminTokenHeader, "viewer"); answer.StatusCode != http.StatusForbidden {
		t.Errorf("beside a viewer's token, a site got %d", answer.StatusCode)
	}
}

func TestAReadersExportIsWithheld(t *testing.T) {
	n := startNetwork(t, cluster.ListThresholds{})
	whole := n.callers["admin"].version("/shards/0?list=true")
	for _, caller := range []string{"student", "admin"} {
		want := *whole
		want.List = seenBy(caller, whole.List)
		if _, body := n.callers[caller].do(0, "GET", "/export", nil); !bytes.Contains(body, wire.AppendVersion(nil, &want)) {
			t.Errorf("the export for %s has another list than %+v", caller, want.List)
		}
	}
}

func TestOneCallersETagDoesNotStandForAnothersList(t *testing.T) {
	n := startNetwork(t, cluster.ListThresholds{})
	for first, r := range n.callers {
		answer, _ := r.do(0, "GET", "/shards/0?list=true", nil)
		for second, r := range n.callers {
			again, _ := r.do(0, "GET", "/shards/0?list=true", nil, "If-None-Match", answer.Header.Get("Etag"))
			if again.StatusCode == http.StatusNotModified != (first == second) {
				t.Errorf("with the ETag of %s, %s got %d", first, second, again.StatusCode)
			}
		}
	}
}

func TestOnlyTheAdministratorsPresentTokenMakesAListWhole(t *testing.T) {
	n := startNetwork(t, cluster.ListThresholds{})
	hill, adminToken := n.callers["hill"], n.callers["admin"].site.Token
	if got, want := hill.version("/shards/0?list=true", wire.AdminTokenHeader, adminToken), n.callers["admin"].version("/shards/0?list=true"); !reflect.DeepEqual(got, want) {
		t.Errorf("beside the administrator's token, a site got %+v", got.List)
	}
	if answer, _ := hill.do(0, "GET", "/sites", nil, wire.AdminTokenHeader, adminToken); answer.StatusCode != http.StatusForbidden {
		t.Errorf("the header opened an administrator's route: %d", answer.StatusCode)
	}
	n.callers["admin"].do(0, "PUT", "/v1/admin/token", need(json.Marshal(map[string]wire.Digest{"token_hash": wire.HashToken("next")})), "Content-Type", "application/json")
	for token, want := range map[string]int{
		"next": http.StatusOK, adminToken: http.StatusUnauthorized, "unknown": http.StatusUnauthorized,
		hill.site.Token: http.StatusForbidden, n.callers["student"].site.Token: http.StatusForbidden,
	} {
		if answer, _ := hill.do(0, "GET", "/shards/0?list=true", nil, wire.AdminTokenHeader, token); answer.StatusCode != want {
			t.Errorf("got %d, want %d", answer.StatusCode, want)
		}
	}
}

// The limit API-5. Version 1 adds a hospital, and version 2 a clinic.
func TestSupportShowsWhichSitesAreHospitals(t *testing.T) {
	ann := startNetwork(t, cluster.ListThresholds{}).callers["ann"]
	_, body := ann.do(0, "GET", "/support?shards=0,0&versions=1,2", nil)
	counts := slices.Collect(slices.Chunk(need(io.ReadAll(need(zlib.NewReader(bytes.NewReader(body))))), wire.SupportBytes(rigShape.Classes)))
	const hospitals = 9
	if counts[0][hospitals] != 1 || counts[1][hospitals] != 1 {
		t.Errorf("the versions count %d and %d hospitals", counts[0][hospitals], counts[1][hospitals])
	}
}

// Version 3 adds a clinic of a region that has one already, and version 4 one of a new region.
func TestSupportDoesNotShowWhichClinicsShareARegion(t *testing.T) {
	ann := startNetwork(t, cluster.ListThresholds{}).callers["ann"]
	_, body := ann.do(0, "GET", "/support?shards=0,0,0&versions=2,3,4", nil)
	counts := slices.Collect(slices.Chunk(need(io.ReadAll(need(zlib.NewReader(bytes.NewReader(body))))), wire.SupportBytes(rigShape.Classes)))
	for i := range counts[0] {
		if counts[1][i]-counts[0][i] != counts[2][i]-counts[1][i] {
			t.Fatalf("a site can tell which clinics share a region: %v", counts)
		}
	}
}
