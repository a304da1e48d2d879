package api_test

import (
	"bytes"
	"compress/flate"
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/cluster"
)

// uploadRig is a cluster with one exchange and one site, spoken to in raw HTTP.
type uploadRig struct {
	t    *testing.T
	site wire.Credentials
	http *http.Client
}

var rigShape = wire.Shape{Classes: 2, Items: 100}

func newUploadRig(t *testing.T, admin wire.Credentials, name string) *uploadRig {
	c, err := client.New(admin, client.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	x, err := c.CreateExchange(t.Context(), wire.NewExchange{Settings: wire.Settings{Name: name, Classes: []string{"a", "b"}, Shards: 3, ItemsPerShard: 100}})
	if err != nil {
		t.Fatal(err)
	}
	r := &uploadRig{t: t, site: c.NewCredentials(wire.RoleSite, "ann", x)}
	var config *tls.Config
	if _, err = c.EnrolSites(t.Context(), name, []wire.Enrolment{{Name: "ann", TokenHash: wire.HashToken(r.site.Token)}}); err == nil {
		config, err = client.TLSConfig(admin)
	}
	if err != nil {
		t.Fatal(err)
	}
	r.http = &http.Client{Transport: &http.Transport{TLSClientConfig: config}}
	t.Cleanup(r.http.CloseIdleConnections)
	return r
}

func (r *uploadRig) do(node int, method, path string, body []byte, header ...string) (*http.Response, []byte) {
	r.t.Helper()
	if !strings.HasPrefix(path, "/v1") {
		path = client.ExchangePath(r.site.Exchange.Name) + path
	}
	req, _ := http.NewRequestWithContext(r.t.Context(), method, r.site.Addresses[node]+path, bytes.NewReader(body))
	req.Header.Set("Authorization", "Bearer "+r.site.Token)
	for pair := range slices.Chunk(header, 2) {
		req.Header.Set(pair[0], pair[1])
	}
	resp, err := r.http.Do(req)
	if err == nil {
		defer resp.Body.Close()
		body, err = io.ReadAll(resp.Body)
	}
	if err != nil {
		r.t.Fatal(err)
	}
	return resp, body
}

// upload gives each answer's version or reason.
func (r *uploadRig) upload(node int, frames ...[]byte) (got []string) {
	r.t.Helper()
	_, body := r.do(node, "POST", "/uploads", slices.Concat(frames...))
	for line := range bytes.Lines(body) {
		var a wire.Answer
		if err := json.Unmarshal(line, &a); err != nil || a.Index != len(got) {
			r.t.Fatalf("answer %s: %v", line, err)
		}
		if a.Receipt != nil {
			got = append(got, fmt.Sprint(a.Receipt.Version))
		} else if got = append(got, string(a.Refusal.Reason)); a.Refusal.Detail == "" || a.Refusal.Next == "" {
			r.t.Errorf("a refusal without words: %s", line)
		}
	}
	return got
}

func frame(shard uint32, revision uint64, shape wire.Shape, value byte, encoding wire.Encoding) []byte {
	content := wire.NewContent(1, bytes.Repeat([]byte{1}, shape.Classes), bytes.Repeat([]byte{value}, shape.Values()))
	return wire.AppendFrame(nil, wire.Frame{Shard: shard, Revision: revision, Content: content}, shape.Classes, encoding)
}

// bomb is a frame with valid checksums whose values inflate a thousandfold.
func bomb() []byte {
	body := bytes.NewBuffer([]byte{1, 1})
	w, _ := flate.NewWriter(body, flate.BestCompression)
	_, _ = w.Write(make([]byte, 1<<20))
	_ = w.Close()
	le, h := binary.LittleEndian, frame(1, 1, rigShape, 0, wire.Packed)[:20]
	h = le.AppendUint32(h, uint32(body.Len()))
	h = le.AppendUint32(h, crc32.ChecksumIEEE(h))
	return le.AppendUint32(append(h, body.Bytes()...), crc32.ChecksumIEEE(body.Bytes()))
}

func TestUploadsOverHTTP(t *testing.T) {
	admin := cluster.StartTest(t, cluster.Options{Nodes: 3}).Admin()
	t.Run("bad input", func(t *testing.T) { badInput(t, newUploadRig(t, admin, "bad")) })
	t.Run("rows", func(t *testing.T) { rows(t, newUploadRig(t, admin, "rows")) })
	t.Run("retries and reads", func(t *testing.T) { retriesAndReads(t, newUploadRig(t, admin, "reads")) })
	t.Run("windows", func(t *testing.T) { windows(t, newUploadRig(t, admin, "paced")) })
}

func windows(t *testing.T, r *uploadRig) {
	frames := slices.Concat(frame(0, 1, rigShape, 1, wire.Plain), frame(1, 1, rigShape, 1, wire.Plain))
	if _, body := r.do(0, "POST", "/uploads", frames); bytes.Contains(body, []byte("window")) || bytes.Contains(body, []byte("gather")) {
		t.Errorf("a client that did not ask got %s", body)
	}
	_, body := r.do(0, "POST", "/uploads", frames, wire.WindowHeader, "1")
	var first wire.Answer
	if err := json.NewDecoder(bytes.NewReader(body)).Decode(&first); err != nil || first.Receipt == nil || first.Window < 4 || first.GatherMs != 0 {
		t.Errorf("an idle node answered %s (%v)", body, err)
	}
}

func badInput(t *testing.T, r *uploadRig) {
	other := frame(1, 1, rigShape, 0, wire.Plain)
	damaged := slices.Clone(other)
	damaged[50] ^= 1
	for i, c := range []struct {
		frame  []byte
		reason string
	}{
		{frame(1, 1, wire.Shape{Classes: 2, Items: 99}, 0, wire.Plain), "wrong_shape"},
		{frame(3, 1, rigShape, 0, wire.Plain), "unknown_shard"},
		{damaged, "bad_checksum"},
		{other[:100], "cut_stream"},
		{frame(1, 1, wire.Shape{Classes: 2, Items: 1 << 20}, 0, wire.Plain), "too_large"},
		{bomb(), "wrong_shape"},
		{[]byte("this is not a frame, but only some text"), "bad_checksum"},
	} {
		want := []string{fmt.Sprint(i + 1), c.reason}
		if got := r.upload(i%3, frame(0, uint64(i+1), rigShape, 0, wire.Plain), c.frame); !slices.Equal(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
	for _, c := range []struct {
		path, token string
		reason      wire.Reason
	}{
		{"/uploads", "lx_wrong", wire.BadToken},
		{"/v1/exchanges/nowhere/uploads", r.site.Token, wire.UnknownExchange},
		{"/v1/exchanges", r.site.Token, wire.Forbidden},
		{"/lookups", r.site.Token, wire.TooLarge},
		{"//uploads", r.site.Token, wire.NotFound},
	} {
		resp, body := r.do(1, "POST", c.path, bytes.Repeat(other, 10_000), "Authorization", "Bearer "+c.token)
		var got wire.Refusal
		if err := json.Unmarshal(body, &got); err != nil || got.Reason != c.reason || got.Status != resp.StatusCode || resp.Header.Get("Content-Type") != wire.MediaProblem {
			t.Errorf("%s: got %d %s, want %s", c.path, resp.StatusCode, body, c.reason)
		}
	}
	var shards wire.Shards
	if _, body := r.do(2, "GET", "/shards", nil); json.Unmarshal(body, &shards) != nil || !slices.Equal(shards.Versions, []uint64{7, 0, 0}) {
		t.Errorf("bad input changed something: %s", body)
	}
}

func rows(t *testing.T, r *uploadRig) {
	if resp, _ := r.do(0, "POST", "/uploads", nil); resp.Header.Get(wire.RowsHeader) == "" {
		t.Error("the node does not ask for rows")
	}
	const constantRowBytes = 3
	uncanonical := frame(1, 1, rigShape, 5, wire.Rows)
	body := uncanonical[len(uncanonical)-4-rigShape.Classes*(1+constantRowBytes) : len(uncanonical)-4]
	body[len(body)-1] = 1 // a row of equal values has no planes
	binary.LittleEndian.PutUint32(uncanonical[len(uncanonical)-4:], crc32.ChecksumIEEE(body))
	got := r.upload(0, frame(0, 1, rigShape, 8, wire.Rows), uncanonical, frame(1, 1, rigShape, 6, wire.Packed))
	got = append(got, r.upload(1, frame(0, 1, rigShape, 8, wire.Packed), frame(1, 1, rigShape, 6, wire.Rows), frame(1, 1, rigShape, 7, wire.Rows))...)
	if diff := cmp.Diff([]string{"1", "malformed", "1", "1", "1", "conflict"}, got); diff != "" {
		t.Error(diff)
	}
	if _, labels := r.do(2, "GET", "/shards/0?labels=compact", nil); !bytes.Contains(labels, []byte(`"labels":[[8,`)) {
		t.Errorf("the labels are %.200s", labels)
	}
}

func retriesAndReads(t *testing.T, r *uploadRig) {
	first, second := frame(0, 2, rigShape, 0, wire.Plain), frame(0, 4, rigShape, 8, wire.Plain)
	got := r.upload(0, first, first, second)
	got = append(got, r.upload(1, frame(0, 2, rigShape, 0, wire.Packed), frame(0, 2, rigShape, 1, wire.Plain), frame(0, 3, rigShape, 1, wire.Plain), second)...)
	if diff := cmp.Diff([]string{"1", "1", "2", "1", "conflict", "superseded", "2"}, got); diff != "" {
		t.Error(diff)
	}
	for path, want := range map[string]string{
		"/shards/0?list=true":                          `"receipts":[{"id":"reads:0:2:ann"`,
		"/shards/0":                                    `"labels":[[47910,`,
		"/shards/0?labels=compact":                     `"labels":[[8,`,
		"/shards/0/versions/1":                         `"receipt_count":1,"receipts":[{"id":"reads:0:1:ann"`,
		"/shards/0/versions/1?labels=exact":            `"labels":[[32768,`,
		"/shards/0/versions/3":                         `"no_version"`,
		"/labels?shards=1,0":                           "\x26\xbb\x26\xbb", // 47910,
		"/labels?shards=0,3":                           `"unknown_shard"`,
		"/labels?shards=0,":                            `"malformed"`,
		"/labels?shards=0" + strings.Repeat(",0", 128): `"too_large"`,
		"/shards/1":                                    `"no_version"`,
		"/receipts/reads:0:1:ann":                      `"fate":"replaced","end_version":2`,
		"/receipts/reads:0:2:ann":                      `"fate":"live"`,
		"/receipts/reads:0:3:ann":                      `"not_found"`,
		"/receipts/reads:0:2:bob/content":              `"forbidden"`,
		"/receipts/reads:0:2:ann/content":              "\x01\x01\x08\x08",
		"/revisions/2/receipts":                        `"id":"reads:0:1:ann"`,
		"/revisions/3/receipts":                        `"answers":[]`,
		"/site":                                        `"highest_revision":4`,
		"/v1/exchanges/bad/shards/0?list=1":            `"forbidden"`,
	} {
		if _, body := r.do(2, "GET", path, nil); !strings.Contains(string(body), want) {
			t.Errorf("%s: got %.300s, want %s", path, body, want)
		}
	}
	resp, _ := r.do(0, "GET", "/shards/0", nil)
	for _, want := range []int{http.StatusNotModified, http.StatusOK} {
		if again, _ := r.do(1, "GET", "/shards/0", nil, "If-None-Match", resp.Header.Get("Etag")); again.StatusCode != want {
			t.Errorf("with the ETag: got %d, want %d", again.StatusCode, want)
		}
		r.upload(2, frame(0, 5, rigShape, 0, wire.Plain))
	}
}

func TestMain(m *testing.M) {
	cluster.RunIfNode()
	os.Exit(m.Run())
}

// A client may drop an upload that is finally refused, and this one will be accepted with the new token.
func TestAnUploadIsNotFinallyRefusedForItsToken(t *testing.T) {
	credentials := cluster.StartTest(t, cluster.Options{Nodes: 1}).Admin()
	r, admin := newUploadRig(t, credentials, "x"), need(client.New(credentials, client.Options{}))
	defer admin.Close()
	body, frames := io.Pipe()
	defer frames.Close()
	req := need(http.NewRequestWithContext(t.Context(), "POST", r.site.Addresses[0]+"/v1/exchanges/x/uploads", body))
	req.Header.Set("Authorization", "Bearer "+r.site.Token)
	go frames.Write(frame(0, 1, rigShape, 1, wire.Plain))
	resp := need(r.http.Do(req))
	defer resp.Body.Close()
	answers := json.NewDecoder(resp.Body)
	var first, second wire.Answer
	need(0, answers.Decode(&first))

	need(0, admin.AmendSite(t.Context(), "x", "ann", wire.Amendment{TokenHash: wire.HashToken("next")}))
	need(frames.Write(frame(0, 2, rigShape, 2, wire.Plain)))
	need(0, answers.Decode(&second))
	if refusal := second.Refusal; refusal == nil || refusal.Reason != wire.BadToken || refusal.Final {
		t.Errorf("after the token was replaced, the upload got %#v", refusal)
	}
}
