package logbackup

import (
	"encoding/binary"
	"encoding/json"
	"encoding/pem"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/logitx/internal/cli/backup"
	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/fsm"
	"github.com/lanternway/logitx/internal/fsm/state"
	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/ledger/replica"
	"github.com/lanternway/logitx/internal/ledger/roster"
	"github.com/lanternway/logitx/internal/wire"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func ensure(err error) { must(0, err) }

var (
	quiet = slog.New(slog.DiscardHandler)
	noon  = time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC)
)

// A model is a cluster with no nodes: a real log, real rules and real rows, in one goroutine or under its lock.
type model struct {
	// backedUp has the shards as they were in the backup that it was restored from.
	backedUp map[[2]uint32]shardView
	// lacksRoutes makes it a node of a release from before log backups, which never catches up.
	lacksRoutes bool

	sync.Mutex
	t         *testing.T
	authority wire.Digest
	store     *state.Store
	state     *exchange.State
	mark      replica.Mark
	// entries follow base.
	base     wire.LogPosition
	entries  []*pb.Entry
	payloads map[wire.Digest]wire.Content
	nonce    uint64
}

func emptyModel(t *testing.T) *model {
	m := &model{t: t, mark: replica.Origin(), state: exchange.New(), payloads: map[wire.Digest]wire.Content{}}
	m.store = must(state.Open(vfs.NewMem(), "state", quiet))
	t.Cleanup(func() { ensure(m.store.Close()) })
	return m
}

func founders() *roster.Membership { return roster.Found([]ledger.Member{{Name: "node1"}}) }

func newModel(t *testing.T) *model {
	m := emptyModel(t)
	genesis := exchange.Command{Genesis: &exchange.Genesis{AdminTokenHash: wire.HashToken("admin"), Level: wire.NewestLevel}}
	for _, e := range replica.Genesis(founders(), roster.FirstReplica, genesis.Encode()).Entries {
		m.commit(e)
	}
	return m
}

func (m *model) commit(e *pb.Entry) exchange.Outcome {
	m.entries = append(m.entries, e)
	m.mark.Advance(e)
	_, _, command := replica.CommandOf(e)
	if command == nil {
		return exchange.Outcome{}
	}
	defer m.state.TakeUses()
	return m.state.Apply(must(fsm.CommandOf(ledger.Entry{Index: e.GetIndex(), Command: command, Membership: m.mark.Membership})))
}

func (m *model) apply(c exchange.Command) exchange.Outcome {
	m.nonce++
	data := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, uint64(m.state.Incarnation)), m.nonce)
	return m.commit(&pb.Entry{Term: new(uint64(2)), Index: new(m.mark.At.Index + 1), Data: append(data, c.Encode()...)})
}

func (m *model) now() time.Time { return noon.Add(time.Duration(m.state.ClockMs) * time.Millisecond) }

func (m *model) admin() exchange.Principal {
	p, _ := m.state.Principal(m.state.Admin.TokenHash)
	return p
}

func (m *model) stamp(of string, a exchange.AdminOp) *exchange.AdminOp {
	a.AdminOpID, a.Exchange, a.By, a.Time = exchange.AdminOpID{StampMs: m.state.ClockMs, Nonce: m.nonce}, of, m.admin(), m.now()
	return &a
}

func (m *model) act(of string, a exchange.AdminOp) {
	m.t.Helper()
	if refusal := m.apply(exchange.Command{AdminOp: m.stamp(of, a)}).Refusal; refusal != nil {
		m.t.Fatal(refusal)
	}
}

func (m *model) tick(ms uint64) {
	m.apply(exchange.Command{Tick: &exchange.Tick{FromMs: m.state.ClockMs, StepMs: ms}})
}

func (m *model) record(uploads ...exchange.Upload) *exchange.Record {
	return &exchange.Record{StampMs: m.state.ClockMs, Epoch: m.mark.Membership.Epoch, Holders: []uint64{roster.FirstReplica}, Uploads: uploads}
}

func (m *model) end() wire.LogPosition {
	return wire.LogPosition{Index: m.mark.At.Index, Hash: m.mark.LogHash}
}

func (m *model) trim() { m.base, m.entries = m.end(), nil }

func (m *model) saveRows() {
	ensure(m.store.Save(m.state.TakeChanges(), state.Position{Index: m.mark.At.Index, Opaque: m.mark.Encode()}))
}

// batchAfter answers as a node does.
func (m *model) batchAfter(after wire.LogPosition) wire.LogBatch {
	reached := m.state.LogState()
	reached.Time = m.now()
	b := wire.LogBatch{Authority: m.authority, Incarnation: m.state.Incarnation, Gap: true, After: m.end(), End: m.end(), State: &reached}
	if after.Index < m.base.Index || after.Index > b.End.Index {
		return b
	}
	rest := ledger.Run{After: ledger.Position(after), End: ledger.Position(b.End), Entries: ledger.AppendEntries(nil, m.entries[after.Index-m.base.Index:]...)}
	if rest.Check() == nil {
		b.Gap, b.After, b.Entries = false, after, rest.Entries
	}
	return b
}

func (m *model) noteSaved(saved wire.SavedLog) *wire.Refusal {
	return m.apply(exchange.Command{LogSaved: &exchange.LogSaved{
		Incarnation: saved.Incarnation, AuditEntries: saved.AuditEntries, ClockMs: saved.ClockMs, By: m.admin(), Time: m.now(),
	}}).Refusal
}

func (m *model) writeBackup(w io.Writer) {
	m.act("", exchange.AdminOp{Note: "began a backup"})
	m.saveRows()
	head := wire.Backup{Node: "node1", Time: m.now(), Incarnation: m.state.Incarnation, Level: m.state.Level}
	m.state.EachLive(func(exchange.Row) { head.Uploads++ })
	out := must(wire.NewPartWriter(w, wire.MediaBackup, head))
	_, rows, err := m.store.Snapshot()
	ensure(err)
	defer rows.Close()
	_, _ = io.Copy(out.Writer(wire.PartState), rows) // a follower that has been stopped takes nothing
	m.state.EachLive(func(r exchange.Row) {
		_ = out.Write(wire.PartUpload, wire.AppendUpload(nil, r.Shard, m.payloads[r.Digest]))
	})
	_ = out.End(nil)
}

// restore does what "logitx create" and the first start do.
func (m *model) restore(path string, identities ...age.Identity) *model {
	next := emptyModel(m.t)
	file := must(backup.Open(path, identities))
	defer file.Close()
	var head wire.Backup
	parts := must(wire.NewPartReader(file, wire.MediaBackup, &head))
	var err error
	next.state, _, err = next.store.Restore(parts.Reader(wire.PartState))
	ensure(err)
	next.backedUp = viewShards(next.state)
	for _, data, err := parts.Next(); err != io.EOF; _, data, err = parts.Next() {
		ensure(err)
		_, content, err := wire.ParseUpload(append([]byte{}, data...))
		ensure(err)
		next.payloads[content.Digest()] = content
	}
	incarnation, _ := wire.IncarnationAt(m.now().Add(time.Minute), m.state.Incarnation)
	incarnation = max(incarnation, m.state.Incarnation+1)
	next.state.FoundOnBackup(exchange.Genesis{
		AdminTokenHash: wire.HashToken("admin " + strconv.Itoa(int(incarnation))), Incarnation: incarnation, Time: m.now(), Provisional: true,
		BackupTime: head.Time, Level: wire.NewestLevel, LacksRecords: true,
	})
	next.mark = replica.Mark{At: roster.Position{Term: 1, Index: 1}, Membership: founders()}
	next.nonce = m.nonce
	next.trim()
	next.reload()
	next.apply(exchange.Command{BeginIncarnation: &exchange.BeginIncarnation{After: incarnation, Incarnation: incarnation + 1, Time: m.now()}})
	next.reload()
	next.act("", exchange.AdminOp{Open: &struct{}{}})
	return next
}

// reload is a restart, which fails if the rows do not add up to the state's checksum.
func (m *model) reload() {
	m.saveRows()
	var err error
	m.state, _, err = m.store.Load()
	ensure(err)
}

// A tape is a folder that a test writes as a follower would, with no goroutine and no network.
type tape struct {
	*model
	dir     string
	chain   *chain
	segment segmentWriter
	saved   wire.LogPosition
	hasFull bool
}

func (m *model) newTape() *tape {
	t := &tape{model: m, dir: m.t.TempDir(), saved: m.end()}
	m.t.Cleanup(t.segment.close)
	t.beginChain(false)
	return t
}

func (t *tape) beginChain(continues bool) {
	t.segment.close()
	if !continues {
		t.saved, t.hasFull = t.end(), false
	}
	t.chain = must(makeChain(t.dir, len(must(listChains(t.dir)))+1, chainHead{Incarnation: t.state.Incarnation, After: t.saved, Continues: continues}))
}

func (t *tape) takeFull() {
	file := must(os.Create(filepath.Join(t.chain.dir, fullFile)))
	var stored backup.Stored
	t.writeBackup(io.MultiWriter(file, &stored))
	ensure(file.Close())
	ensure(config.WriteJSON(filepath.Join(t.chain.dir, sumFile), stored))
	ensure(config.WriteJSON(filepath.Join(t.dir, confirmedFile), confirmed{})) // a tape confirms nothing
	t.hasFull = true
}

// save writes one record, and gives the state that it leads to.
func (t *tape) save() wire.SavedLog {
	b := t.batchAfter(t.saved)
	t.write(&b)
	return b.State.SavedLog
}

func (t *tape) write(b *wire.LogBatch) {
	ensure(t.segment.append(t.chain, b.After.Index+1, must(encodeRecord(b, t.hasFull, nil))))
	t.saved = b.End
}

func replayOf(t *testing.T, dir string, edits ...func(*ReplayOptions)) (r Replayed, out string, err error) {
	scratch := t.TempDir()
	o := ReplayOptions{Dir: dir, Out: filepath.Join(scratch, "out"), Scratch: scratch, Progress: func(uint64) {}}
	for _, edit := range edits {
		edit(&o)
	}
	r, err = Replay(t.Context(), o)
	if left := must(os.ReadDir(scratch)); len(left) > 1 || err != nil && len(left) > 0 {
		t.Errorf("a replay has left %v", left)
	}
	return r, o.Out, err
}

// serve gives a client of as many nodes as there are functions. Each says for which model its node answers now, or nil if it is down.
func serve(t *testing.T, nodes ...func(*http.Request) *model) *client.Client {
	credentials := wire.Credentials{Role: wire.RoleBackup, Token: "token"}
	for _, node := range nodes {
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			time.Sleep(2 * time.Millisecond) // in place of the wait for more entries
			if m := node(r); m != nil {
				m.answer(w, r)
			} else {
				refuse(w, wire.Refuse(wire.Unavailable, "it is down"))
			}
		}))
		server.Config.ErrorLog = slog.NewLogLogger(quiet.Handler(), slog.LevelError)
		server.StartTLS()
		t.Cleanup(server.Close)
		credentials.Addresses = append(credentials.Addresses, server.URL)
		credentials.CA = string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}))
	}
	c := must(client.New(credentials, client.Options{}))
	t.Cleanup(c.Close)
	return c
}

func refuse(w http.ResponseWriter, refusal *wire.Refusal) {
	w.WriteHeader(refusal.Status)
	_ = json.NewEncoder(w).Encode(refusal)
}

// entriesInABatch is so few that a follower is often behind.
const entriesInABatch = 4

func (m *model) answer(w http.ResponseWriter, r *http.Request) {
	m.Lock()
	defer m.Unlock()
	if m.lacksRoutes && strings.HasPrefix(r.URL.Path, "/v1/log") {
		refuse(w, wire.Refuse(wire.NotFound, "there is no route %s %q", r.Method, r.URL.Path))
		return
	} else if m.lacksRoutes {
		refuse(w, wire.Refuse(wire.Unavailable, "it is catching up"))
		return
	}
	switch r.URL.Path {
	case "/v1/log":
		index, absent := strconv.ParseUint(r.FormValue("after"), 10, 64)
		hash, _ := strconv.ParseUint(r.FormValue("hash"), 10, 64)
		if absent != nil {
			index = 1 << 62
		}
		m.tick(1)
		b := m.batchAfter(wire.LogPosition{Index: index, Hash: hash})
		if b.End.Index > b.After.Index+entriesInABatch {
			first := m.entries[index-m.base.Index:][:entriesInABatch]
			b.State, b.End, b.Entries = nil, b.After, ledger.AppendEntries(nil, first...)
			for _, e := range first {
				b.End = wire.LogPosition{Index: e.GetIndex(), Hash: replica.LogHashAfter(b.End.Hash, e)}
			}
		}
		_, _ = w.Write(b.Encode())
	case "/v1/log/saved":
		var saved wire.SavedLog
		if json.NewDecoder(r.Body).Decode(&saved) != nil {
			return
		}
		if refusal := m.noteSaved(saved); refusal != nil {
			refuse(w, refusal)
		}
	case "/v1/backup":
		m.writeBackup(w)
	}
}
