package check

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/history"
)

func TestACorrectClusterRaisesNoAlarm(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	seen := map[history.Outcome]bool{}
	for seed := range uint64(firstScored + 16) {
		c := newClients(seed, "")
		c.lossy = seed%5 > 0
		record := c.run(2000, seed%7 == 1)
		result := Check(record)
		if len(result.Violations) > 0 || result.VersionsChecked < 100 {
			t.Fatalf("seed %d: %d versions checked; violations: %v", seed, result.VersionsChecked, result.Violations)
		}
		whole := map[[2]uint64]bool{}
		for i, shard := range record.Shards {
			for _, r := range shard.Reads {
				if r.HasList && r.Form != wire.NoLabels {
					whole[[2]uint64{uint64(i), r.Number}] = true
				}
			}
		}
		if !c.lossy && result.VersionsChecked < len(whole) {
			t.Errorf("seed %d: %d versions were read with labels and list, but %d recomputed", seed, len(whole), result.VersionsChecked)
		}
		for _, a := range record.Shards[0].Attempts {
			seen[a.Outcome] = true
		}
	}
	for _, reason := range []wire.Reason{wire.Stale, wire.Superseded, wire.Conflict, wire.Withdrawn, wire.TooOld, wire.FutureGeneration, wire.NotReceived} {
		if !seen[history.Refused(reason)] {
			t.Errorf("no upload was refused as %s", reason)
		}
	}
}

func TestPlantedBugsAreFound(t *testing.T) {
	for bug, want := range map[string]rule{
		"counts a retry again":              ruleSameReceipt,
		"rolls back":                        ruleUniqueReceipt,
		"makes a version for a retry":       ruleCountedOnce,
		"lists a receipt twice":             ruleCountedOnce,
		"cannot find a receipt":             ruleReceiptKept,
		"refuses a stale retry":             ruleReceiptKept,
		"gives a wrong digest":              ruleDigest,
		"accepts other content":             ruleOneContent,
		"accepts a malformed upload":        ruleOnlySent,
		"lists what nobody sent":            ruleOnlySent,
		"refuses what it accepts":           ruleRefusedCounts,
		"forgets early":                     ruleTooOld,
		"goes back a version":               ruleMonotonic,
		"has no version":                    ruleMonotonic,
		"lists an old version's receipts":   ruleOneMeaning,
		"loses a receipt":                   ruleNeverDropped,
		"expires early":                     ruleNeverDropped,
		"leaves out a receipt once":         ruleNeverReturns,
		"keeps two voices":                  ruleOneVoice,
		"accepts an older revision":         ruleRevisionOrder,
		"lists a wrong weight":              ruleWeights,
		"calibrates with no validation set": ruleCalibration,
		"gets one label wrong":              ruleLabels,
		"forgets a list":                    ruleEarlier,
		"accepts a stale upload":            ruleStaleAccepted,
		"accepts the future":                ruleFutureAccepted,
		"refuses the bound":                 ruleJustified,
		"supersedes for nothing":            ruleJustified,
		"conflicts with nothing":            ruleJustified,
		"withdraws for nothing":             ruleJustified,
		"goes back a generation":            ruleGenerationFell,
		"ticks early":                       ruleGenerationPace,
		"keeps what has expired":            ruleWithinBound,
		"expires late":                      ruleExpires,
		"admits a withdrawn site":           ruleWithdrawn,
		"calls an ended receipt live":       ruleReceiptStatus,
		"calls a replaced receipt expired":  ruleReceiptStatus,
		"calls an expired receipt replaced": ruleReceiptStatus,
		"names the wrong end":               ruleReceiptStatus,
		"gives a wrong id":                  ruleGarbled,
	} {
		t.Run(bug, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(2) {
				c := newClients(seed, bug)
				c.lossy = seed == 1
				if result := Check(c.run(4000, want == ruleWithdrawn)); result.Broken[want.name] == 0 {
					t.Errorf("seed %d: the broken rules are %v; want %s", seed, result.Broken, want.name)
				}
			}
		})
	}
}

// A shard keeps uploads that have all gone stale, but must not carry them into the version that a withdrawal makes.
func TestAWithdrawalMayNotRenewStaleUploads(t *testing.T) {
	t.Parallel()
	for _, bug := range []string{"", "withdraws without expiring"} {
		c := newClients(1, bug)
		c.run(1000, false)
		for range *c.Exchange.StalenessBound + 1 {
			c.advance(c.now + time.Duration(c.Exchange.GenerationPeriod))
		}
		c.buggy = func(name string) bool { return name == bug }
		c.run(1, true)
		for range 200 {
			c.readSome()
		}
		result := Check(c.recorders[0].Record())
		if bug == "" && len(result.Violations) > 0 || bug != "" && result.Broken[ruleWithinBound.name] == 0 {
			t.Errorf("with the bug %q, the broken rules are %v", bug, result.Broken)
		}
	}
}

// A record stays valid through its file, and when its calls are spread over machines whose clocks disagree.
func TestRecordsOfSeveralMachines(t *testing.T) {
	t.Parallel()
	check := func(bug string, skews ...time.Duration) (saved, direct Result) {
		c := newClients(5, bug, skews...)
		c.lossy = true
		direct = Check(c.run(3000, true))
		var paths []string
		for i, rec := range c.recorders {
			paths = append(paths, filepath.Join(t.TempDir(), []string{"a", "b.zst", "c"}[i]))
			if err := history.Save(paths[i], rec.Record()); err != nil {
				t.Fatal(err)
			}
		}
		joined, err := history.Load(paths...)
		if err != nil {
			t.Fatal(err)
		}
		return Check(joined), direct
	}
	if diff := cmp.Diff(check("loses a receipt")); diff != "" {
		t.Errorf("the verdict changed in the file:\n%s", diff)
	}
	if result, _ := check("", 90*time.Millisecond, -90*time.Millisecond); len(result.Violations) > 0 {
		t.Errorf("clocks within their stated error raised %v", result.Violations)
	}
	if result, _ := check("goes back a version", 90*time.Millisecond); result.Broken[ruleMonotonic.name] == 0 {
		t.Errorf("a version going back was not found: %v", result.Broken)
	}
}

func TestMisses(t *testing.T) {
	c := newClients(0, "")
	rec, call := c.call(0)
	upload := func(revision uint64) history.Upload { return history.Upload{Revision: revision, Generation: 1} }
	rec.Upload(call, upload(1), nil, errSilence)
	rec.Upload(call, upload(2), refused(wire.Overloaded), nil)
	rec.Upload(call, upload(3), nil, errSilence)
	rec.Upload(call, upload(4), nil, errSilence)
	rec.Upload(call, upload(4), c.submit(upload(4), false), nil)
	rec.Upload(call, upload(3), c.submit(upload(3), false), nil) // superseded, justly
	rec.Upload(call, upload(5), refused(wire.Superseded), nil)
	rec.Upload(call, history.Upload{Revision: 6, Generation: 1, Flaw: history.Malformed}, nil, errSilence)
	if diff := cmp.Diff([]history.Upload{upload(1), upload(2), upload(5)}, Check(rec.Record()).Missed); diff != "" {
		t.Error(diff)
	}
}

// A node that has forgotten what a revision replaced cannot tell whether one just below it ever counted.
func TestTooOldForWhatNeverCounted(t *testing.T) {
	for after, want := range map[time.Duration]int{4 * time.Second: 1, 7 * time.Second: 0} { // the receipt retention is 6 s
		c := newClients(0, "")
		rec, later := c.recorders[0], history.Upload{Revision: 3, Generation: 1}
		rec.Upload(history.Call{}, later, c.submit(later, false), nil)
		rec.Generation(history.Call{Sent: time.Minute, Done: time.Minute}, wire.Generation{Generation: 1}, nil)
		rec.Upload(history.Call{Sent: after, Done: after}, history.Upload{Revision: 2, Generation: 1}, refused(wire.TooOld), nil)
		if got := Check(rec.Record()); len(got.Violations) != want || got.Broken[ruleTooOld.name] != want {
			t.Errorf("after %v: got %v; want %d", after, got.Violations, want)
		}
	}
}

func TestOutages(t *testing.T) {
	const s = time.Second
	cut := history.Fault{Do: "isolate", Node: 1, From: 10 * s, To: 30 * s}
	down := func(do string, node uint16) history.Fault {
		return history.Fault{Do: do, Node: node, From: 12 * s, To: 20 * s}
	}
	at := func(node uint16, sent, done time.Duration) history.Call {
		return history.Call{Node: node, Sent: sent, Done: done}
	}
	for name, c := range map[string]struct {
		faults []history.Fault
		call   history.Call
		err    error
		want   rule
	}{
		"answers while cut off":     {[]history.Fault{cut}, at(1, 11*s, 12*s), nil, ruleCutOffRefuses},
		"answers once healed":       {[]history.Fault{cut}, at(1, 29*s, 31*s), nil, rule{}},
		"answers an earlier call":   {[]history.Fault{cut}, at(1, 9*s, 11*s), nil, rule{}},
		"another node answers":      {[]history.Fault{cut}, at(2, 11*s, 19*s), nil, rule{}},
		"refuses in time":           {[]history.Fault{cut}, at(1, 11*s, 15*s), wire.Refuse(wire.NoQuorum, ""), rule{}},
		"refuses late":              {[]history.Fault{cut}, at(1, 11*s, 17*s), wire.Refuse(wire.NoQuorum, ""), ruleCutOffHangs},
		"hangs":                     {[]history.Fault{cut}, at(1, 9*s, 16*s), errSilence, ruleCutOffHangs},
		"is paused too":             {[]history.Fault{cut, down("pause", 1)}, at(1, 11*s, 19*s), errSilence, rule{}},
		"answers alone":             {[]history.Fault{cut, down("kill", 2)}, at(3, 13*s, 14*s), nil, ruleNeedsMajority},
		"answers beside a new disk": {[]history.Fault{down(history.Unhealthy, 1), down("pause", 2)}, at(3, 13*s, 14*s), nil, ruleNeedsMajority},
	} {
		for _, kind := range []string{"upload", "read"} {
			clients := newClients(0, "")
			rec, u := clients.recorders[0], history.Upload{Revision: 1, Generation: 1}
			for _, f := range c.faults {
				rec.Fault(f)
			}
			answer := clients.submit(u, false)
			if kind == "read" {
				rec.Upload(at(2, 0, s), u, answer, nil)
				v, _ := clients.read(0, 0, wire.ExactLabels, true)
				rec.Read(c.call, 0, 0, v, c.err)
			} else if c.err == nil {
				rec.Upload(c.call, u, answer, nil)
			} else {
				rec.Upload(c.call, u, nil, c.err)
			}
			var got rule
			violations := Check(rec.Record()).Violations
			if len(violations) > 0 {
				got = rule{violations[0].Promise, violations[0].Rule}
			}
			if got != c.want || len(violations) > 1 {
				t.Errorf("%s, %s: got %v; want %v", name, kind, violations, c.want)
			}
		}
	}
}

func TestTablesAreTheDocumentedOnes(t *testing.T) {
	doc, err := os.ReadFile("../../../docs/reference/consensus.md")
	if err != nil {
		t.Fatal(err)
	}
	words := strings.Join(strings.Fields(string(doc)), " ")
	for _, table := range [][]uint64{decay[:], slices.Concat(sigmoid[128:], sigmoid[:128])} {
		if printed := strings.Trim(fmt.Sprint(table), "[]"); !strings.Contains(words, printed) {
			t.Errorf("docs/reference/consensus.md does not have %s", printed)
		}
	}
	// 0 and 65535 are each the label of many values; 31745 is midway between those of -1 and 0.
	for label, want := range map[int]int8{0: -95, 65535: 95, 31744: -1, 31745: 0, 32768: 0} {
		if got := int8(compact()[label]); got != want {
			t.Errorf("the compact form of %d is %d; want %d", label, got, want)
		}
	}
}

// A rule that the checker took from the server would be wrong in both at once.
func TestSharesNoRuleCodeWithTheServer(t *testing.T) {
	const project = "github.com/lanternway/logitx/"
	out, err := exec.CommandContext(t.Context(), "go", "list", "-deps", ".").Output()
	if err != nil {
		t.Fatal(err)
	}
	var ours []string
	for _, path := range strings.Fields(string(out)) {
		if name, ok := strings.CutPrefix(path, project); ok {
			ours = append(ours, name)
		}
	}
	// The first two are the checksums by which a node tests the lists in its memory.
	// The next two are SHA-256 for the lines of a list, and an encoding of frames. Package wire needs them, and the checker calls neither.
	// Of package memory, the generator of values uses only a hint to the processor's cache.
	allowed := []string{
		"internal/base/crc32c", "internal/base/checksum", "internal/base/multisha", "internal/base/rice",
		"internal/wire", "internal/base/cgroup", "internal/base/memory", "test/lab/history", "test/lab/check",
	}
	if diff := cmp.Diff(allowed, ours); diff != "" {
		t.Error(diff)
	}
}
