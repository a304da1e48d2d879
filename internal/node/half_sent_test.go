package node_test

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/server/api"
	"github.com/lanternway/logitx/internal/wire"
)

// largeShards is one node with an exchange of one large shard. The sites' tokens are s0, s1 and so on.
type largeShards struct {
	t       *testing.T
	handler *api.API
	frame   []byte
	digest  wire.Digest
}

func startLargeShards(t *testing.T, count int) *largeShards {
	if testing.Short() {
		t.Skip("slow")
	}
	const items = 16_000
	n := startCluster(t, 1)[0]
	var classes []string
	for i := range 50 {
		classes = append(classes, fmt.Sprint("c", i))
	}
	var sites []wire.Enrolment
	for i := range count {
		sites = append(sites, wire.Enrolment{Name: fmt.Sprint("s", i), TokenHash: wire.HashToken(fmt.Sprint("s", i))})
	}
	n.administer("large", exchange.AdminOp{Create: &wire.NewExchange{Settings: wire.Settings{Name: "large", Classes: classes, Shards: 1, ItemsPerShard: items}}})
	n.administer("large", exchange.AdminOp{Enrol: &exchange.Enrol{Role: wire.RoleSite, List: sites}})
	values, random := make([]byte, len(classes)*items), rand.New(rand.NewPCG(1, 1))
	for i := range values {
		values[i] = byte(random.IntN(100))
	}
	content := wire.NewContent(1, bytes.Repeat([]byte{1}, len(classes)), values)
	handler := api.New(n.Node, slog.New(slog.DiscardHandler))
	handler.Spills.Dir = "/dev/shm" // other tests can make a disk stall
	return &largeShards{
		t: t, handler: handler, digest: content.Digest(),
		frame: wire.AppendFrame(nil, wire.Frame{Revision: 1, Content: content}, len(classes), wire.Plain),
	}
}

func (l *largeShards) serve(w http.ResponseWriter, site int, method, path string, body io.Reader) {
	request := httptest.NewRequestWithContext(l.t.Context(), method, "/v1/exchanges/large"+path, body)
	request.Header.Set("Authorization", fmt.Sprint("Bearer s", site))
	request.Header.Set("Accept", wire.MediaVersion)
	l.handler.ServeHTTP(w, request)
}

func (l *largeShards) call(site int, method, path string, body io.Reader) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	l.serve(response, site, method, path, body)
	return response
}

func (l *largeShards) expectUpload(site int, body io.Reader, want string) {
	if answer := l.call(site, http.MethodPost, "/uploads", body).Body.String(); !strings.Contains(answer, want) {
		l.t.Errorf("site %d got %s, and not %s", site, strings.TrimSpace(answer), want)
	}
}

func (l *largeShards) read(site int) []byte {
	response := l.call(site, http.MethodGet, "/shards/0", nil)
	if response.Code != http.StatusOK {
		l.t.Errorf("a read got %s", response.Body)
	}
	return response.Body.Bytes()
}

func TestHalfSentLargeUploadsKeepOutNoOtherSite(t *testing.T) {
	const silent = 250
	l := startLargeShards(t, silent+1)
	receipt := fmt.Sprintf(`"digest":"%x"`, l.digest[:])
	// A few links come back, both among the first to fail and among the last. One of them damages its frame.
	const damaged = silent - 1
	returns := func(site int) bool { return site%50 == 0 }

	var streams sync.WaitGroup
	var links []*io.PipeWriter
	for site := range silent {
		body, link := io.Pipe()
		links = append(links, link)
		streams.Go(func() {
			defer body.Close()
			switch {
			case site == damaged:
				l.expectUpload(site, body, string(wire.BadChecksum))
			case returns(site):
				l.expectUpload(site, body, receipt)
			default:
				l.expectUpload(site, body, string(wire.CutStream))
			}
		})
		// The second write returns once the node has taken up the frame, or has refused it.
		_, _ = link.Write(l.frame[:100])
		_, _ = link.Write(l.frame[100:200])
	}
	l.expectUpload(silent, bytes.NewReader(l.frame), receipt)
	l.read(silent)
	long := strings.Repeat(" ", 900_000) + `{"uploads": [{"shard": 0, "revision": 1, "generation": 1, ` + receipt + `}]}`
	if answer := l.call(silent, http.MethodPost, "/lookups", strings.NewReader(long)).Body.String(); !strings.Contains(answer, receipt) {
		t.Errorf("a long lookup got %s", answer)
	}

	for site, link := range links {
		if site == damaged {
			_, _ = link.Write(make([]byte, len(l.frame)-200))
		} else if returns(site) {
			_, _ = link.Write(l.frame[200:])
		}
		link.Close()
	}
	streams.Wait()
	if left := l.handler.Spills.Used(); left != 0 {
		t.Errorf("%d bytes of the disk were not given back", left)
	}
}

// stalledReader takes nothing of its answer until resume is closed.
type stalledReader struct {
	*httptest.ResponseRecorder
	stalled func()
	resume  chan struct{}
}

func (s stalledReader) Write(b []byte) (int, error) {
	s.stalled()
	<-s.resume
	return s.ResponseRecorder.Write(b)
}

func TestUnreadLargeAnswersKeepOutNoOtherSite(t *testing.T) {
	const slow = 55
	l := startLargeShards(t, slow+1)
	l.expectUpload(slow, bytes.NewReader(l.frame), `"receipt"`)
	want := l.read(slow)

	var reads sync.WaitGroup
	resume := make(chan struct{})
	for site := range slow {
		stalled := make(chan struct{})
		reads.Go(func() {
			reader := stalledReader{httptest.NewRecorder(), sync.OnceFunc(func() { close(stalled) }), resume}
			l.serve(reader, site, http.MethodGet, "/shards/0", nil)
			if !bytes.Equal(reader.Body.Bytes(), want) {
				t.Errorf("slow reader %d got status %d and %d other bytes", site, reader.Code, reader.Body.Len())
			}
		})
		<-stalled
	}
	l.read(slow)
	l.expectUpload(slow, bytes.NewReader(l.frame), `"receipt"`)
	close(resume)
	reads.Wait()
}
