package main

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"net/http"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/wire"
)

// The exchange of these tests has uploads of the real size, 7 kB, and the default quota of about 50 MB.
const (
	quotaShards, quotaItems, quotaClasses = 50, 500, 14
	quotaNodes                            = 3
	framesPerRequest                      = 250
)

func (d desk) withLoopingSite() (looper, honest *client.Client) {
	d.dev(fmt.Sprint("--nodes ", quotaNodes))
	d.run(fmt.Sprintf("exchange create x --classes a,b,c,d,e,f,g,h,i,j,k,l,m,n --shards %d --items-per-shard %d", quotaShards, quotaItems))
	d.run("site add looper --exchange x --out looper.json")
	d.run("site add honest --exchange x --out honest.json")
	return d.client("looper.json"), d.client("honest.json")
}

// bulkyValues are the worst that a site can do to a disk for what it sends. They take under 1 kB on the wire, but the
// first class is so spread out that a node gives up packing them, and stores all 7 kB.
func bulkyValues() []byte {
	values := make([]byte, quotaClasses*quotaItems)
	copy(values, bytes.Repeat([]byte{0x80, 0x7f}, quotaItems/2))
	return values
}

var packedValues = wire.AppendPacked(nil, bulkyValues(), quotaClasses)

// The tests of quotas would show nothing with uploads that took no room.
func TestTheLoopingSitesUploadsAreTinyOnlyOnTheWire(t *testing.T) {
	content := wire.NewContent(1, bytes.Repeat([]byte{1}, quotaClasses), bulkyValues())
	if stored := payload.Pack(content, quotaClasses); len(stored) != len(content) || len(packedValues) > len(content)/5 {
		t.Errorf("%d bytes take %d on the wire and %d on a disk", len(content), len(packedValues), len(stored))
	}
}

// tinyFrame has bulkyValues. A variant's digits are its positives, which
// gives each a digest of its own. It is put together by hand because packing is slow under the race detector.
func tinyFrame(shard uint32, revision uint64, generation uint32, variant int) []byte {
	var body []byte
	for range quotaClasses {
		body = append(body, byte(1+variant%10))
		variant /= 10
	}
	body = append(body, packedValues...)

	le := binary.LittleEndian
	frame := le.AppendUint16([]byte{wire.Format, byte(wire.Packed)}, quotaClasses)
	frame = le.AppendUint32(frame, shard)
	frame = le.AppendUint64(frame, revision)
	frame = le.AppendUint32(frame, generation)
	frame = le.AppendUint32(frame, uint32(len(body)))
	frame = le.AppendUint32(frame, crc32.ChecksumIEEE(frame))
	return le.AppendUint32(append(frame, body...), crc32.ChecksumIEEE(body))
}

// loopFrame is the nth upload of a site that goes over the shards again and again. Each shard's
// uploads go to one node in a flood, so that none overtakes another.
func loopFrame(n int) []byte {
	const shardsPerNode = quotaShards / quotaNodes
	node := n / framesPerRequest % quotaNodes
	return tinyFrame(uint32(node*shardsPerNode+n%shardsPerNode), uint64(n/shardsPerNode+1), 1, n)
}

// post sends frames to one node, and returns the answers that came.
func (d desk) post(site *client.Client, node int, frames []byte) (answers []wire.Answer) {
	resp, err := site.Send(must(site.NewRequest(d.Context(), node, http.MethodPost, client.ExchangePath("x")+"/uploads", bytes.NewReader(frames))))
	if err != nil {
		return nil
	}
	defer resp.Body.Close()
	for lines := json.NewDecoder(resp.Body); ; {
		var answer wire.Answer
		if lines.Decode(&answer) != nil {
			return answers
		}
		answers = append(answers, answer)
	}
}

// answer sends one frame until a node that is serving has judged it.
func (d desk) answer(site *client.Client, node int, frame []byte) (a wire.Answer) {
	await(d.T, "an answer", func() bool {
		answers := d.post(site, node, frame)
		if len(answers) == 0 {
			return false
		}
		a = answers[0]
		return a.Refusal == nil || a.Refusal.Status != http.StatusServiceUnavailable
	})
	return a
}

// flood sends frames to all nodes at once without heeding any refusal, and counts the reasons.
func (d desk) flood(site *client.Client, frames int, frame func(n int) []byte) map[wire.Reason]int {
	var mu sync.Mutex
	var senders sync.WaitGroup
	reasons := map[wire.Reason]int{}
	for node := range quotaNodes {
		senders.Go(func() {
			for first := node * framesPerRequest; first < frames; first += quotaNodes * framesPerRequest {
				var body []byte
				for n := first; n < first+framesPerRequest; n++ {
					body = append(body, frame(n)...)
				}
				answers := d.post(site, node, body)
				mu.Lock()
				for _, a := range answers {
					if a.Refusal != nil {
						reasons[a.Refusal.Reason]++
					}
				}
				mu.Unlock()
			}
		})
	}
	senders.Wait()
	return reasons
}

// payloadFiles is the size of the payload files on the node that has most, as the file system sees them.
func (d desk) payloadFiles() (most int64) {
	for node := 1; node <= quotaNodes; node++ {
		var total int64
		_ = filepath.WalkDir(d.file("node%d/payloads", node), func(_ string, entry fs.DirEntry, err error) error {
			if err != nil {
				return nil // it was removed just now
			}
			if info, err := entry.Info(); err == nil {
				total += info.Size()
			}
			return nil
		})
		most = max(most, total)
	}
	return most
}

func (d desk) site(name string) wire.Site {
	for _, site := range parse[wire.Sites](d.run("site list --exchange x --json")).Sites {
		if site.Name == name {
			return site
		}
	}
	panic("there is no site " + name)
}

func TestALoopingSiteCannotFillTheDisks(t *testing.T) {
	d := newDesk(t)
	looper, honest := d.withLoopingSite()
	first := d.answer(looper, 0, loopFrame(0)).Receipt

	const frames = 24_000 // 170 MB, if they were all kept
	var reasons map[wire.Reason]int
	flooded := make(chan struct{})
	go func() {
		defer close(flooded)
		reasons = d.flood(looper, frames, loopFrame)
	}()
	for revision, flooding := uint64(1), true; flooding; revision++ {
		select {
		case <-flooded:
			flooding = false
		case <-time.After(100 * time.Millisecond): // an honest site's pace
		}
		d.upload(honest, int(revision%quotaNodes), 0, revision)
	}
	site, kept := d.site("looper"), d.payloadFiles()-int64(d.site("honest").UsedBytes)
	t.Logf("the site uses %d of %d bytes, its files take %d, and it was refused with %v", site.UsedBytes, site.QuotaBytes, kept, reasons)
	if kept > 60e6 || reasons[wire.OverQuota] == 0 {
		t.Fatal("the site should have been stopped at about 50 MB")
	}

	// The refusal explains itself and a retry keeps its receipt, at every node and after a restart of them all.
	next := tinyFrame(0, frames, 1, 0)
	checkAnswers := func() {
		for node := range quotaNodes {
			r := d.answer(looper, node, next).Refusal
			if r == nil || r.Reason != wire.OverQuota || r.Final || r.RetryAfterMs < 500 ||
				r.Numbers["used_bytes"] != site.UsedBytes || r.Numbers["quota_bytes"] != site.QuotaBytes {
				t.Fatalf("node%d answered a new upload with %+v", node+1, r)
			}
			if again := d.answer(looper, node, loopFrame(0)); again.Receipt == nil || *again.Receipt != *first {
				t.Fatalf("node%d answered a retry with %+v", node+1, again)
			}
		}
		d.run("status --wait", "at or near their quota: looper.")
	}
	checkAnswers()
	await(t, "the size of the state", func() bool { return d.status().Nodes[0].StateBytes > 0 })
	d.kill(d.pid(1), d.pid(2), d.pid(3))
	for node := 1; node <= quotaNodes; node++ {
		d.serve(node)
	}
	checkAnswers()

	d.run("site quota looper --exchange x --size 60MB")
	d.run("site list --exchange x", "60 MB")
	if a := d.answer(looper, 0, next); a.Receipt == nil {
		t.Errorf("with a larger quota of its own, the site got %v", a.Refusal)
	}
	d.run("site quota looper --exchange x --default")
	d.run("exchange set x --site-quota 1GB", "1 GB")
	if a := d.answer(looper, 0, tinyFrame(0, frames+1, 1, 0)); a.Receipt == nil {
		t.Errorf("with a larger quota for the exchange, the site got %v", a.Refusal)
	}
}

// These uploads all look new to the node that takes them, so it stores them before the ledger turns them down.
func TestUploadsThatNeverCountCannotFillTheDisks(t *testing.T) {
	for name, frame := range map[string]func(n int) []byte{
		"from the next generation": func(n int) []byte { return tinyFrame(0, 1, 2, n) },
		"one identity with many contents": func(n int) []byte {
			return tinyFrame(uint32(n/framesPerRequest%quotaShards), uint64(n/framesPerRequest+1), 1, n)
		},
		"each repeated at once": func(n int) []byte { return loopFrame(n / framesPerRequest) },
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t)
			looper, honest := d.withLoopingSite()
			began := time.Now()
			reasons := d.flood(looper, 24_000, frame)
			// Each node allows 8 MiB, and as much again each minute, and learns of a request's waste only afterwards.
			const allowanceBytes, requestBytes = 8 << 20, framesPerRequest * 7200
			allowed := quotaNodes * (allowanceBytes*(1+time.Since(began).Minutes()) + requestBytes)
			kept := d.payloadFiles()
			t.Logf("the files take %d bytes, and the site was refused with %v", kept, reasons)
			if float64(kept) > 1.2*allowed {
				t.Errorf("the nodes should have written at most %.0f bytes", allowed)
			}
			d.upload(honest, 0, 0, 1)
		})
	}
}

func TestWithdrawingASiteFreesTheDisks(t *testing.T) {
	d := newDesk(t)
	looper, honest := d.withLoopingSite()
	// The honest site shares a digest with a replaced upload of the other.
	d.answer(looper, 0, loopFrame(1))
	shared := d.answer(honest, 0, loopFrame(1)).Receipt
	d.flood(looper, 6000, loopFrame)

	// An export that is under way keeps what it needs. This one is far larger than the sockets' buffers, and is not read for now.
	d.run("exchange create large --classes a --shards 40 --items-per-shard 1000000 --window 1h")
	d.run("site add looper --exchange large --out large.json")
	large, admin := d.client("large.json"), d.client("admin.json")
	for shard := range uint32(40) {
		d.upload(large, 0, shard, 1)
	}
	export := must(admin.Send(must(admin.NewRequest(t.Context(), 0, http.MethodGet, client.ExchangePath("large")+"/export?uploads=true", nil))))
	defer export.Body.Close()

	full, withdrawn := d.payloadFiles(), time.Now()
	d.run("site withdraw looper --erase --exchange large")
	d.run("site withdraw looper --erase --exchange x")
	// A node that restarts in the meantime must not take the payloads up again.
	d.kill(d.pid(3))
	d.serve(3)
	var exported bytes.Buffer
	await(t, "the looping site's space", func() bool {
		_, _ = io.CopyN(&exported, export.Body, 8<<10) // a slow reader, but not one that has gone
		return d.payloadFiles() < full-25e6
	})
	t.Logf("the files took %d bytes, and %d after %v", full, d.payloadFiles(), time.Since(withdrawn))
	must(exported.ReadFrom(export.Body))
	d.checkWhole(&exported, 40)
	await(t, "the exported site's space", func() bool { return d.payloadFiles() < 2e6 })
	t.Logf("with the export over, they take %d after %v", d.payloadFiles(), time.Since(withdrawn))

	d.run("status --wait")
	d.run("verify --exchange x --shard 1", "1 upload that")
	for node := range quotaNodes {
		_, err := admin.VersionAt(t.Context(), node, "x", client.Query{Shard: 1, Number: shared.Version, Labels: wire.ExactLabels}, new(bytes.Buffer))
		if !wire.IsRefusal(err, wire.TooOld) {
			t.Errorf("node%d answered %v for the labels of a version that lists the withdrawn site", node+1, err)
		}
		if _, err := admin.VersionAt(t.Context(), node, "x", client.Query{Shard: 1, Number: shared.Version, List: true}, new(bytes.Buffer)); err != nil {
			t.Errorf("node%d did not give that version's list: %v", node+1, err)
		}
	}
}

// checkWhole reads an export to its checksum, and counts its uploads.
func (d desk) checkWhole(export io.Reader, want int) {
	d.Helper()
	parts := must(wire.NewPartReader(export, wire.MediaExport, new(wire.Cut)))
	for uploads := 0; ; {
		kind, _, err := parts.Next()
		if err == io.EOF && uploads == want {
			return
		}
		if err != nil {
			d.Fatalf("the export ended after %d of %d uploads: %v", uploads, want, err)
		}
		if kind == wire.PartUpload {
			uploads++
		}
	}
}
