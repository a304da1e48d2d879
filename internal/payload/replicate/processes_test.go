package replicate_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/consensus/blend"
	"github.com/lanternway/logitx/internal/server"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/cluster"
)

func TestMain(m *testing.M) {
	cluster.RunIfNode()
	m.Run()
}

var shape = wire.Shape{Classes: 2, Items: 1500}

// lab is a cluster of node processes, numbered from 1, with one site that uploads once to each shard.
type lab struct {
	*cluster.Cluster
	t           *testing.T
	ctx         context.Context
	admin, site *client.Client

	mu        sync.Mutex
	shards    uint32
	receipted map[uint32]wire.Content
}

func startLab(t *testing.T, nodes int) *lab { return startLabInZones(t, nodes, 0) }

func startLabInZones(t *testing.T, nodes, zones int) *lab {
	return startLabWith(t, cluster.Options{Nodes: nodes, Zones: zones, AllFaults: true})
}

func startLabWith(t *testing.T, options cluster.Options) *lab {
	return startLabFor(t, options, wire.Settings{})
}

// startLabFor fills in the exchange's name and shape.
func startLabFor(t *testing.T, options cluster.Options, settings wire.Settings) *lab {
	t.Parallel()
	l := &lab{t: t, receipted: map[uint32]wire.Content{}, Cluster: cluster.StartTest(t, options)}
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	operator, noOperator := l.Operator()
	l.must(noOperator)
	t.Cleanup(operator.Close)
	l.ctx, l.admin = ctx, operator
	settings.Name = "xray"
	settings.Classes = []string{"a", "b"}
	settings.Shards = 4000
	settings.ItemsPerShard = uint32(shape.Items)
	_, err := l.admin.CreateExchange(ctx, wire.NewExchange{Settings: settings})
	l.must(err)
	l.site = l.enrol("clinic")
	return l
}

func (l *lab) enrol(name string) *client.Client {
	x, err := l.admin.Exchange(l.ctx, "xray")
	l.must(err)
	credentials := l.admin.NewCredentials(wire.RoleSite, name, x)
	_, err = l.admin.EnrolSites(l.ctx, x.Name, []wire.Enrolment{{Name: name, TokenHash: wire.HashToken(credentials.Token)}})
	l.must(err)
	return l.newClient(credentials)
}

func (l *lab) newClient(credentials wire.Credentials) *client.Client {
	c, err := client.New(credentials, client.Options{})
	l.must(err)
	l.t.Cleanup(c.Close)
	return c
}

func (l *lab) must(err error) {
	l.t.Helper()
	if err != nil {
		l.t.Fatal(err)
	}
}

func (l *lab) eventually(what string, try func() error) {
	l.t.Helper()
	for err := try(); err != nil; err = try() {
		select {
		case <-l.ctx.Done():
			l.t.Fatalf("gave up waiting for %s: %v", what, err)
		case <-time.After(20 * time.Millisecond):
		}
	}
}

func (l *lab) begin(kind cluster.Kind, node int) *cluster.Active {
	a, err := l.Begin(l.ctx, cluster.Fault{Do: kind, Target: fmt.Sprint(node)})
	l.must(err)
	return a
}

// newFrame is an upload to a shard that has not been used.
func (l *lab) newFrame() wire.Frame {
	values := make([]byte, shape.Values())
	_, _ = rand.Read(values)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.shards++
	return wire.Frame{Shard: l.shards - 1, Revision: 1, Content: wire.NewContent(1, []byte{1, 1}, values)}
}

// send tries once, with all the frames in one request.
func (l *lab) send(node int, frames ...wire.Frame) ([]wire.Answer, error) {
	var body []byte
	for _, frame := range frames {
		body = wire.AppendFrame(body, frame, shape.Classes, wire.Plain)
	}
	request, err := l.site.NewRequest(l.ctx, node-1, http.MethodPost, client.ExchangePath("xray")+"/uploads", bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", wire.MediaUploads)
	response, err := l.site.Send(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	answers, lines := make([]wire.Answer, len(frames)), json.NewDecoder(response.Body)
	for i, frame := range frames {
		if err := lines.Decode(&answers[i]); err != nil {
			return nil, err
		} else if answers[i].Receipt != nil {
			l.mu.Lock()
			l.receipted[frame.Shard] = frame.Content
			l.mu.Unlock()
		}
	}
	return answers, nil
}

// upload tries once, with a new frame.
func (l *lab) upload(node int) error {
	answers, err := l.send(node, l.newFrame())
	if err == nil && answers[0].Receipt == nil {
		return answers[0].Refusal
	}
	return err
}

func (l *lab) uploadSome(node, count int) {
	l.t.Helper()
	for range count {
		l.eventually("a receipt", func() error { return l.upload(node) })
	}
}

var errEmpty = errors.New("the upload is lost, and its shard has no labels")

// read tries once. Wrong labels fail the test.
func (l *lab) read(node int, shard uint32) error {
	v, err := l.site.VersionAt(l.ctx, node-1, "xray", client.Query{Shard: shard, Labels: wire.ExactLabels}, new(bytes.Buffer))
	if err != nil {
		return err
	}
	if v.Receipts == 0 && !bytes.Contains(v.Present, []byte{1}) {
		id := wire.ReceiptID{Exchange: "xray", Shard: shard, Version: v.Number - 1, Site: "clinic"}
		if receiptStatus := l.statusOf(node, id); receiptStatus.Status != "lost" {
			l.t.Fatalf("node %d lists nothing for shard %d, and its receipt is %s", node, shard, receiptStatus.Status)
		}
		return errEmpty
	}
	voice := blend.Upload{Generation: 1, Positives: []byte{1, 1}, Quality: []byte{128, 128}}
	want, err := blend.Blend(shape, 0, wire.NewestRule, []blend.Upload{voice}, func(_ []wire.Digest, use func(int, ...wire.Content)) error {
		use(0, l.receipted[shard])
		return nil
	})
	if l.must(err); !bytes.Equal(v.Labels, want.Exact) {
		l.t.Fatalf("node %d served wrong labels for shard %d", node, shard)
	}
	return nil
}

func (l *lab) readAll(node int) {
	l.t.Helper()
	for shard := range l.receipted {
		l.eventually("a read", func() error { return l.read(node, shard) })
	}
}

// eachSegment calls do with each of a node's files of payloads, and what is in it.
func (l *lab) eachSegment(node int, do func(f *os.File, data []byte)) {
	paths, err := filepath.Glob(filepath.Join(l.Dir(), fmt.Sprint("node", node), server.PayloadDir, "*.seg2"))
	l.must(err)
	for _, path := range paths {
		f, err := os.OpenFile(path, os.O_RDWR, 0)
		if errors.Is(err, os.ErrNotExist) {
			continue // reclaimed just now
		}
		l.must(err)
		var data bytes.Buffer
		_, err = data.ReadFrom(f)
		l.must(err)
		do(f, data.Bytes())
		l.must(f.Close())
	}
}

// awaitCopies waits until a node's files have an intact copy of everything receipted.
func (l *lab) awaitCopies(node int) {
	l.t.Helper()
	l.eventually("the repair", func() error {
		var all []byte
		l.eachSegment(node, func(_ *os.File, data []byte) { all = append(all, data...) })
		for shard, content := range l.receipted {
			if !bytes.Contains(all, content) {
				return fmt.Errorf("node %d lacks shard %d", node, shard)
			}
		}
		return nil
	})
}

// corrupt flips a bit, one that would change a label, in a node's every copy of a shard's payload.
func (l *lab) corrupt(node int, shard uint32) {
	l.eachSegment(node, func(f *os.File, data []byte) {
		for at := bytes.Index(data, l.receipted[shard]); at >= 0; at = bytes.Index(data, l.receipted[shard]) {
			at += 100
			data[at] ^= 0x80
			_, err := f.WriteAt(data[at:at+1], int64(at))
			l.must(err)
		}
	})
}
