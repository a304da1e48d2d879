package record

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
)

// A heavy run has ten million operations, so every core encodes and decodes them, this many at a time.
const chunkOps = 20000

// Save writes gzipped JSON: a line for the run, and one for each operation.
func (r *Record) Save(path string) error {
	chunks := slices.Collect(slices.Chunk(r.Ops, chunkOps))
	parts := make([]bytes.Buffer, 1+len(chunks))
	var group errgroup.Group
	group.SetLimit(runtime.NumCPU())
	group.Go(func() error { return zipLines(&parts[0], []*Record{r}) })
	for i, chunk := range chunks {
		group.Go(func() error { return zipLines(&parts[1+i], chunk) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	file, err := os.Create(path)
	for i := 0; err == nil && i < len(parts); i++ {
		_, err = parts[i].WriteTo(file)
	}
	return errors.Join(err, file.Close())
}

func zipLines[T any](to *bytes.Buffer, values []T) error {
	zipped, _ := gzip.NewWriterLevel(to, gzip.BestSpeed)
	out := json.NewEncoder(zipped)
	for _, v := range values {
		if err := out.Encode(v); err != nil {
			return err
		}
	}
	return zipped.Close()
}

// Load reads what Save wrote.
func Load(path string) (*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	zipped, err := gzip.NewReader(bufio.NewReader(file))
	if err != nil {
		return nil, err
	}
	lines, r := bufio.NewScanner(zipped), new(Record)
	lines.Buffer(nil, 1<<26)
	lines.Scan()
	head := json.Unmarshal(lines.Bytes(), r)
	var group errgroup.Group
	group.SetLimit(runtime.NumCPU())
	for more := true; more; {
		var texts [][]byte
		var ops []*Op
		for len(ops) < chunkOps && lines.Scan() {
			texts, ops = append(texts, bytes.Clone(lines.Bytes())), append(ops, new(Op))
		}
		r.Ops, more = append(r.Ops, ops...), len(ops) == chunkOps
		group.Go(func() (err error) {
			for i := 0; err == nil && i < len(ops); i++ {
				err = json.Unmarshal(texts[i], ops[i])
			}
			return err
		})
	}
	if err := errors.Join(head, lines.Err(), group.Wait()); err != nil {
		return nil, fmt.Errorf("reading %s: %w", path, err)
	}
	return r, nil
}
