package api

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"
)

// A ModelStatus is what a site is told of a model.
type ModelStatus struct {
	ScoredRevision int `json:"scored_revision"`
	ScoresLeft     int `json:"scores_left"`
}

// Score sends a model's predictions for the validation set of the given name.
func (c *Client) Score(node int, exchange, set string, f Frame) (modelStatus ModelStatus, err error) {
	path := Path(exchange, "/revisions/%d/validation?set=%s", f.Revision, set)
	response, err := c.Do(node, "PUT", path, bytes.NewReader(f.Plain()), "Content-Type", "application/vnd.logitx.uploads")
	if err != nil {
		return modelStatus, err
	}
	data, err := readAll(response)
	if err == nil && json.Unmarshal(data, &modelStatus) != nil {
		err = fmt.Errorf("%w: %.200s", ErrGarbled, data)
	}
	return modelStatus, err
}

// Calibrations fetches the binary form. Each that the node has is given as its scales and then its offsets.
func (c *Client) Calibrations(node int, exchange string, ids []int) (map[int][]byte, error) {
	numbers := strings.ReplaceAll(strings.Trim(fmt.Sprint(ids), "[]"), " ", ",")
	response, err := c.Do(node, "GET", Path(exchange, "/calibrations?ids=%s", numbers), nil, "Accept", "application/vnd.logitx.calibrations")
	if err != nil {
		return nil, err
	}
	data, err := readAll(response)
	if err != nil {
		return nil, err
	}
	calibrations := map[int][]byte{}
	return calibrations, decodeCalibrations(data, calibrations)
}

func decodeCalibrations(data []byte, into map[int][]byte) (err error) {
	defer garbledIfShort(&err)
	r := reader(data[:len(data):len(data)])
	format, classes, count := r.number(2), r.number(2), r.number(4)
	for range count {
		id := r.number(8)
		if into[id] != nil {
			return fmt.Errorf("%w: calibration %d came twice", ErrGarbled, id)
		}
		into[id] = r.take(2 * classes)
	}
	if format != 1 || len(r) > 0 {
		return fmt.Errorf("%w: calibrations of format %d with %d bytes to spare", ErrGarbled, format, len(r))
	}
	return nil
}
