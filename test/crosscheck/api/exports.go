package api

import (
	"bufio"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
)

// A Stream is an export or a backup that a node has begun. It may be read at leisure.
type Stream struct{ body io.ReadCloser }

// Export asks for one. The query may be empty.
func (c *Client) Export(node int, exchange, query string) (Stream, error) {
	return c.stream(node, Path(exchange, "/export?%s", query))
}

func (c *Client) stream(node int, path string) (Stream, error) {
	response, err := c.Do(node, "GET", path, nil)
	if err != nil {
		return Stream{}, err
	}
	return Stream{response.Body}, nil
}

// Read takes an export to its end.
func (s Stream) Read() (versions []Version, err error) {
	calibrations := map[int][]byte{}
	err = s.parts("export", io.Discard, func(kind int, part reader) error {
		switch kind {
		case 'c':
			return decodeCalibrations(part, calibrations)
		case 'v':
			v, err := decodeVersion(part)
			for _, e := range v.List {
				if e.Calibration != 0 && calibrations[e.Calibration] == nil {
					return fmt.Errorf("%w: shard %d names calibration %d, which the export has not had", ErrGarbled, v.Shard, e.Calibration)
				}
			}
			v.Calibrations = calibrations
			versions = append(versions, v)
			return err
		case 'u':
			v := &versions[len(versions)-1]
			if part.number(4) != v.Shard || len(v.Digests) == len(v.List) {
				return fmt.Errorf("%w: an upload out of place after shard %d", ErrGarbled, v.Shard)
			}
			v.Digests = append(v.Digests, Digest(part))
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return versions, nil
}

// parts hands over each part but the last, and copies every byte.
func (s Stream) parts(media string, copy io.Writer, each func(kind int, part reader) error) (err error) {
	defer s.body.Close()
	defer garbledIfShort(&err)
	sum := sha256.New()
	in := io.TeeReader(bufio.NewReaderSize(s.body, 1<<16), io.MultiWriter(sum, copy))
	take := func(n int) reader {
		b := make([]byte, n)
		if err == nil {
			_, err = io.ReadFull(in, b)
		}
		return b
	}
	take(len("application/vnd.logitx."+media+"\n") + 1)
	for {
		before := sum.Sum(nil)
		head := take(5)
		kind, part := head.number(1), take(head.number(4))
		if err != nil {
			return err
		}
		switch kind {
		case 'r':
			refusal := new(Refusal)
			if json.Unmarshal(part, refusal) != nil {
				return fmt.Errorf("%w: the %s broke off with %.200s", ErrGarbled, media, part)
			}
			return refusal
		case 'e':
			if string(before) != string(part) {
				return fmt.Errorf("%w: the %s's checksum", ErrGarbled, media)
			}
			return nil
		}
		if err := each(kind, part); err != nil {
			return err
		}
	}
}
