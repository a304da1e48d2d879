package client

import (
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/lanternway/logitx/internal/wire"
)

func TestEachCalibrationIsFetchedOnce(t *testing.T) {
	const kept = 2 * wire.MaxCalibrations
	var asked atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fields := strings.Split(r.URL.Query().Get("ids"), ",")
		if len(fields) > wire.MaxCalibrations {
			t.Errorf("one request asks for %d calibrations", len(fields))
		}
		asked.Add(int64(len(fields)))
		var found []*wire.Calibration
		for _, field := range fields {
			if id, _ := strconv.Atoi(field); id <= kept {
				found = append(found, &wire.Calibration{ID: wire.CalibrationID(id), Scale: []uint8{8}, Offset: []int8{int8(id)}})
			}
		}
		_, _ = w.Write(wire.AppendCalibrations(nil, 1, found))
	}))
	defer server.Close()
	c, err := New(wire.Credentials{Addresses: []string{server.URL}}, Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()

	var ids []wire.CalibrationID
	for id := range wire.CalibrationID(kept + 1) { // from the identity on
		ids = append(ids, id)
	}
	for range 2 {
		found, err := c.Calibrations(t.Context(), "x", ids)
		if err != nil || len(found) != kept || found[7].Offset[0] != 7 || asked.Load() != kept {
			t.Fatalf("%d calibrations, after asking for %d: %v", len(found), asked.Load(), err)
		}
	}
	if _, err := c.Calibrations(t.Context(), "another", ids[:2]); err != nil || asked.Load() != kept+1 {
		t.Errorf("another exchange's calibration came from the cache: %v", err)
	}
	if _, err := c.Calibrations(t.Context(), "x", []wire.CalibrationID{kept + 1}); !wire.IsRefusal(err, wire.TooOld) {
		t.Errorf("a calibration that the cluster has dropped gives %v", err)
	}
}
