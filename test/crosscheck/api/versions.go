package api

import (
	"bytes"
	"compress/flate"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
)

// ErrNotModified is the answer 304.
var ErrNotModified = errors.New("not modified")

// An Entry is a receipt in a version's list.
type Entry struct {
	Site                          string
	Version, Revision, Generation int
	Calibration, Pool, Group      int
	Positives, Quality            []byte
}

// A Version is what a reader gets. Labels are by class and item; a missing class is nil.
type Version struct {
	Shard, Number, Generation, Rule, Count int
	Labels                                 [][]int
	List                                   []Entry
	Calibrations                           map[int][]byte // in an export, all that it has had so far
	ETag                                   string
	Digests                                []string // of the content of each receipt, in an export with uploads
}

// Version fetches the binary form. Number 0 is the newest, and etag may be empty.
func (c *Client) Version(node int, exchange string, shard, number int, labels, etag string) (Version, error) {
	path := Path(exchange, "/shards/%d", shard)
	if number > 0 {
		path += fmt.Sprint("/versions/", number)
	}
	headers := []string{"Accept", "application/vnd.logitx.version"}
	if etag != "" {
		headers = append(headers, "If-None-Match", etag)
	}
	response, err := c.Do(node, "GET", path+"?list=true&labels="+labels, nil, headers...)
	if err != nil {
		return Version{}, err
	}
	data, err := readAll(response)
	if err != nil {
		return Version{}, err
	} else if response.StatusCode == http.StatusNotModified {
		return Version{}, ErrNotModified
	}
	v, err := decodeVersion(data)
	if err == nil && (v.Shard != shard || number > 0 && v.Number != number) {
		err = fmt.Errorf("%w: got version %d of shard %d for %s", ErrGarbled, v.Number, v.Shard, path)
	}
	v.ETag = response.Header.Get("ETag")
	return v, err
}

// Labels fetches the newest versions of several shards, without their lists.
func (c *Client) Labels(node int, exchange string, shards []int) (versions []Version, err error) {
	numbers := strings.ReplaceAll(strings.Trim(fmt.Sprint(shards), "[]"), " ", ",")
	data, err := c.Get(node, Path(exchange, "/labels?labels=exact&shards=%s", numbers))
	if err != nil {
		return nil, err
	}
	defer garbledIfShort(&err)
	for r := reader(data[:len(data):len(data)]); len(r) > 0; {
		v, err := decodeVersion(r.take(r.number(4)))
		if err != nil {
			return nil, err
		}
		versions = append(versions, v)
	}
	return versions, nil
}

func decodeVersion(data []byte) (v Version, err error) {
	defer garbledIfShort(&err)
	r := reader(data[:len(data):len(data)])
	head := r.take(4)
	v.Shard, v.Number, v.Generation = r.number(4), r.number(8), r.number(4)
	v.Rule = int(head[3])
	items, classes := r.number(4), r.number(4)
	v.Count = r.number(4)
	length := r.number(4)
	present := r.take(classes)
	if labels := r.take(length); head[1] != 0 {
		v.Labels = decodeLabels(labels, head[1] == 2, present, items)
	}
	const listFollows = 2
	for head[2] == listFollows && len(v.List) < v.Count {
		e := Entry{Version: r.number(8), Revision: r.number(8), Generation: r.number(4), Calibration: r.number(8), Pool: r.number(1), Group: r.number(1)}
		e.Site, e.Positives, e.Quality = string(r.take(r.number(1))), r.take(classes), r.take(classes)
		v.List = append(v.List, e)
	}
	if head[0] != 1 || len(r) > 0 {
		return v, fmt.Errorf("%w: a version of format %d with %d bytes to spare", ErrGarbled, head[0], len(r))
	}
	return v, nil
}

func decodeLabels(r reader, compact bool, present []byte, items int) [][]int {
	var centres []byte
	if compact {
		raw, _ := io.ReadAll(flate.NewReader(bytes.NewReader(r)))
		r = raw[:len(raw):len(raw)]
		centres = r.take(len(present))
	}
	labels := make([][]int, len(present))
	for c := range labels {
		class := make([]int, items)
		for i := range class {
			if compact {
				class[i] = int(int8(r.take(1)[0] + centres[c]))
			} else {
				class[i] = r.number(2)
			}
		}
		if present[c] == 1 {
			labels[c] = class
		}
	}
	return labels
}

// A reader panics when it runs out, and garbledIfShort turns that into an error.
type reader []byte

func (r *reader) take(n int) []byte {
	taken := (*r)[:n:n]
	*r = (*r)[n:]
	return taken
}

func (r *reader) number(width int) (n int) {
	for i, b := range r.take(width) {
		n |= int(b) << (8 * i)
	}
	return n
}

func garbledIfShort(err *error) {
	if p := recover(); p != nil {
		*err = fmt.Errorf("%w: %v", ErrGarbled, p)
	}
}
