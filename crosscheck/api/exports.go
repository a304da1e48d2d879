package api

import (
	"bufio"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
)

// An Export has been begun by a node, and may be read at leisure.
type Export struct{ body io.ReadCloser }

// Export asks for one. The query may be empty.
func (c *Client) Export(node int, exchange, query string) (Export, error) {
	response, err := c.Do(node, "GET", Path(exchange, "/export?%s", query), nil)
	if err != nil {
		return Export{}, err
	}
	return Export{response.Body}, nil
}

// Read takes the export to its end.
func (e Export) Read() (versions []Version, err error) {
	defer e.body.Close()
	defer garbledIfShort(&err)
	sum := sha256.New()
	in := io.TeeReader(bufio.NewReaderSize(e.body, 1<<16), sum)
	take := func(n int) reader {
		b := make([]byte, n)
		if err == nil {
			_, err = io.ReadFull(in, b)
		}
		return b
	}
	take(len("application/vnd.logitx.export\n") + 1)
	for {
		before := sum.Sum(nil)
		head := take(5)
		kind, part := head.number(1), take(head.number(4))
		if err != nil {
			return nil, err
		}
		switch kind {
		case 'v':
			v, err := decodeVersion(part)
			if err != nil {
				return nil, err
			}
			versions = append(versions, v)
		case 'u':
			v := &versions[len(versions)-1]
			if part.number(4) != v.Shard || len(v.Digests) == len(v.List) {
				return nil, fmt.Errorf("%w: an upload out of place after shard %d", ErrGarbled, v.Shard)
			}
			v.Digests = append(v.Digests, Digest(part))
		case 'r':
			refusal := new(Refusal)
			if json.Unmarshal(part, refusal) != nil {
				return nil, fmt.Errorf("%w: the export broke off with %.200s", ErrGarbled, part)
			}
			return nil, refusal
		case 'e':
			if string(before) != string(part) {
				return nil, fmt.Errorf("%w: the export's checksum", ErrGarbled)
			}
			return versions, nil
		}
	}
}
