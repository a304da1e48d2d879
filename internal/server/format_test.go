package server

import (
	"context"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/wire"
)

// A node's state has no format until it is first flushed, so only the log can say which rules its entries were for.
func TestADirectoryWithAnEarlierLogIsRefusedUntouched(t *testing.T) {
	requireRefusedUntouched(t, LedgerDir, "0000000000000000-31b7e9075756de7b.log1")
	requireRefusedUntouched(t, LedgerDir, "0000000000000000-31b7e9075756de7b.log2")
	requireRefusedUntouched(t, LedgerDir, "0000000000000000-31b7e9075756de7b.log3")
	requireRefusedUntouched(t, LedgerDir, "0000000000000000-31b7e9075756de7b.log4")
}

func TestADirectoryWithEarlierPayloadsIsRefusedUntouched(t *testing.T) {
	requireRefusedUntouched(t, PayloadDir, "31b7e9075756de7b.seg1")
}

func requireRefusedUntouched(t *testing.T, store, file string) {
	dir := t.TempDir()
	segment := filepath.Join(dir, store, file)
	if err := os.Mkdir(filepath.Dir(segment), 0o700); err != nil {
		t.Fatal(err)
	}
	for _, path := range []string{segment, filepath.Join(dir, lockFile)} {
		if err := os.WriteFile(path, nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	before := namesBelow(t, dir)

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	cfg := &config.Node{Name: "node1", DataDir: dir, MarkerDir: t.TempDir()}
	err := Run(ctx, cfg, Env{Log: slog.New(slog.DiscardHandler), MarkerPlace: wire.MarkerOnDevice})
	if err == nil || !strings.Contains(err.Error(), "has format "+file[len(file)-1:]) {
		t.Errorf("the start ended with %v", err)
	}
	if after := namesBelow(t, dir); !slices.Equal(after, before) {
		t.Errorf("the directory had %q, and now has %q", before, after)
	}
}

func namesBelow(t *testing.T, dir string) (names []string) {
	t.Helper()
	err := fs.WalkDir(os.DirFS(dir), ".", func(name string, _ fs.DirEntry, err error) error {
		names = append(names, name)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return names
}
