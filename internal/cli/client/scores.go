package client

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"

	"github.com/lanternway/logitx/internal/wire"
)

// Score sends a model's predictions for the named validation set, which is wire.InitialValidationSet unless the operator
// has replaced it. The frame is for shard 0. The answer says whether the model was scored or inherits.
func (c *Client) Score(ctx context.Context, exchange, set string, f wire.Frame, classes int) (wire.SiteStatus, error) {
	path := fmt.Sprintf("%s/revisions/%d/validation?set=%s", ExchangePath(exchange), f.Revision, url.QueryEscape(set))
	body := wire.AppendFrame(nil, f, classes, wire.Packed)
	return AtAnyNode(ctx, c, func(ctx context.Context, node int) (siteStatus wire.SiteStatus, err error) {
		r, err := c.NewRequest(ctx, node, http.MethodPut, path, bytes.NewReader(body))
		if err != nil {
			return siteStatus, err
		}
		r.Header.Set("Content-Type", wire.MediaUploads)
		answer, err := c.answerTo(r)
		if err == nil && json.Unmarshal(answer, &siteStatus) != nil {
			err = Garbledf("%s gave %.200q", path, answer)
		}
		return siteStatus, err
	})
}

// ReplaceValidationSet replaces an exchange's validation set, and describes the exchange as it then is.
func (c *Client) ReplaceValidationSet(ctx context.Context, exchange string, set wire.ValidationSet) (wire.Exchange, error) {
	path := fmt.Sprintf("%s/validation?classes=%d", ExchangePath(exchange), set.Classes)
	set.Classes = 0 // a node before release 0.3 refuses that field, and ignores the parameter
	return call[wire.Exchange](ctx, c, http.MethodPut, path, set)
}

// answerTo sends a request once, and reads all of its answer.
func (c *Client) answerTo(r *http.Request) ([]byte, error) {
	resp, err := c.Send(r)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	return io.ReadAll(resp.Body)
}

// cachedCalibrations bounds a client's cache, to about 10 MB with 14 classes.
const cachedCalibrations = 1 << 16

// calibrationCache keeps what has been fetched. An id never changes its meaning, so nothing in it goes out of date.
type calibrationCache struct {
	mu    sync.Mutex
	known map[calibrationKey]*wire.Calibration
}

type calibrationKey struct {
	exchange string
	id       wire.CalibrationID
}

// split puts the calibrations that it has into found, and returns the other ids.
func (cache *calibrationCache) split(exchange string, ids []wire.CalibrationID, found map[wire.CalibrationID]*wire.Calibration) (missing []wire.CalibrationID) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	for _, id := range ids {
		if calibration, ok := cache.known[calibrationKey{exchange, id}]; ok {
			found[id] = calibration
		} else if id != wire.Identity {
			missing = append(missing, id)
		}
	}
	return missing
}

// add starts afresh when the cache is full. Lists name only recent models, so few are fetched a second time.
func (cache *calibrationCache) add(exchange string, calibrations []*wire.Calibration) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	if cache.known == nil || len(cache.known) >= cachedCalibrations {
		cache.known = map[calibrationKey]*wire.Calibration{}
	}
	for _, calibration := range calibrations {
		cache.known[calibrationKey{exchange, calibration.ID}] = calibration
	}
}

// Calibrations gives the calibrations with these ids, and asks the cluster only for those that it has not had before.
// The identity has no entry, and nil stands for it everywhere. If the cluster no longer has one, the refusal is too_old.
// It takes a reader's or an administrator's credentials.
func (c *Client) Calibrations(ctx context.Context, exchange string, ids []wire.CalibrationID) (map[wire.CalibrationID]*wire.Calibration, error) {
	found := make(map[wire.CalibrationID]*wire.Calibration, len(ids))
	missing := c.calibrations.split(exchange, ids, found)
	for some := range slices.Chunk(missing, wire.MaxCalibrations) {
		fetched, err := AtAnyNode(ctx, c, func(ctx context.Context, node int) ([]*wire.Calibration, error) {
			return c.CalibrationsAt(ctx, node, exchange, some)
		})
		if err != nil {
			return nil, err
		}
		c.calibrations.add(exchange, fetched)
		for _, calibration := range fetched {
			found[calibration.ID] = calibration
		}
	}
	for _, id := range missing {
		if found[id] == nil {
			return nil, wire.Refuse(wire.TooOld, "exchange %s does not have calibration %d, so no list that it can still give names it", exchange, id)
		}
	}
	return found, nil
}

// CalibrationsAt asks one node, once and past the cache, for at most wire.MaxCalibrations. It gives those that the node has.
func (c *Client) CalibrationsAt(ctx context.Context, node int, exchange string, ids []wire.CalibrationID) ([]*wire.Calibration, error) {
	numbers := make([]string, len(ids))
	for i, id := range ids {
		numbers[i] = fmt.Sprint(id)
	}
	r, err := c.NewRequest(ctx, node, http.MethodGet, ExchangePath(exchange)+"/calibrations?ids="+strings.Join(numbers, ","), nil)
	if err != nil {
		return nil, err
	}
	r.Header.Set("Accept", wire.MediaCalibrations)
	answer, err := c.answerTo(r)
	if err != nil {
		return nil, err
	}
	calibrations, err := wire.ParseCalibrations(answer)
	if err != nil {
		return nil, Garbledf("the calibrations of %s: %v", exchange, err)
	}
	return calibrations, nil
}
