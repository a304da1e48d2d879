package client

import (
	"encoding/json"
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

func TestAListOfLostUploadsThatBreaksOffGivesEachSiteOnceAndWhole(t *testing.T) {
	want := [][]wire.ReceiptStatus{{{Site: "a"}}, {{Site: "b"}, {Site: "b", Shard: 1}, {Site: "b", Shard: 2}}, {{Site: "c"}}}
	whole, _ := json.Marshal(wire.Lost{Receipts: append(append(want[0][:1:1], want[1]...), want[2]...)})
	var tries atomic.Int32
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/lost") {
			if try := int(tries.Add(1)); try < 4 {
				_, _ = w.Write(whole[:len(whole)*try/4])
				w.(http.Flusher).Flush()
				panic(http.ErrAbortHandler)
			}
		}
		_, _ = w.Write(whole)
	}))
	defer server.Close()
	ca := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	c, err := New(wire.Credentials{Addresses: []string{server.URL}, CA: string(ca)}, Options{})
	if err != nil {
		t.Fatal(err)
	}
	var got [][]wire.ReceiptStatus
	err = c.EachLost(t.Context(), "x", time.Minute, func(site []wire.ReceiptStatus) error { got = append(got, site); return nil })
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v: %v", got, err)
	}
}
