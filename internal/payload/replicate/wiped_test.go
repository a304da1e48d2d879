package replicate_test

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lanternway/logitx/test/lab/bench"
	"github.com/lanternway/logitx/test/lab/cluster"
	"github.com/lanternway/logitx/test/lab/workload"
)

// BenchmarkWipedNode times, under one load, a plain copy of a node's data and that node's return from an
// empty disk until it is healthy. It needs about 15 GB of disk. Use -benchtime 1x.
func BenchmarkWipedNode(b *testing.B) {
	w, err := workload.Load("testdata/wiped.toml")
	if err != nil {
		b.Fatal(err)
	}
	faults := func(ctx context.Context, c *cluster.Cluster, _ time.Time) ([]cluster.Span, error) {
		to, began := b.TempDir(), time.Now()
		copied, err := copyFiles(filepath.Join(c.Dir(), "node2"), to)
		b.ReportMetric(time.Since(began).Seconds(), "copy-s")
		b.ReportMetric(float64(copied)/1e9, "GB")
		if err := errors.Join(err, os.RemoveAll(to)); err != nil {
			return nil, err
		}
		spans, err := c.Play(ctx, time.Now(), []cluster.Fault{{Do: cluster.Wipe, Target: "2", For: time.Second}})
		if err != nil {
			return spans, err
		}
		err = c.WaitHealthy(ctx)
		b.ReportMetric(time.Since(spans[0].Lifting).Seconds(), "whole-s")
		return spans, err
	}
	result, err := bench.Run(b.Context(), w, bench.Options{Faults: faults})
	if err != nil || len(result.Violations) > 0 || result.Missed > 0 {
		b.Fatalf("%v: %+v", err, result)
	}
	b.ReportMetric(float64(result.P99Ms), "p99-ms")
}

// copyFiles is what cp and sync would do.
func copyFiles(from, to string) (copied int64, err error) {
	var files []*os.File
	err = filepath.WalkDir(from, func(path string, d fs.DirEntry, err error) error {
		if err != nil || d.IsDir() {
			return err
		}
		in, err := os.Open(path)
		if err != nil {
			return nil // the node has removed it meanwhile
		}
		defer in.Close()
		out, err := os.CreateTemp(to, "")
		if err != nil {
			return err
		}
		n, err := io.Copy(out, in)
		copied, files = copied+n, append(files, out)
		return err
	})
	for _, f := range files {
		err = errors.Join(err, f.Sync(), f.Close())
	}
	return copied, err
}
