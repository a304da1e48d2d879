package server

import (
	"errors"
	"io/fs"
	"log/slog"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/disk/integrity"
)

func TestAStartThatCannotReadTriesAgainAndThenSaysWhatToDo(t *testing.T) {
	for failure, advice := range map[syscall.Errno]string{syscall.EIO: "kernel's log", syscall.EMFILE: "open files", syscall.EACCES: "chown"} {
		synctest.Test(t, func(t *testing.T) {
			tries := 0
			err := retryUnreadable(t.Context(), Env{Log: slog.New(slog.DiscardHandler)}, func() error {
				tries++
				return integrity.Unreadable(&fs.PathError{Op: "open", Path: "data/file", Err: failure})
			})
			if !errors.Is(err, failure) || !strings.Contains(err.Error(), advice) || (tries == 1) != (failure == syscall.EACCES) {
				t.Errorf("after %d tries: %v", tries, err)
			}
		})
	}
}

func TestADirectoryThatCannotBeListedDoesNotPassForUnused(t *testing.T) {
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpList {
			return syscall.EIO
		}
		return nil
	}))
	cfg := &config.Node{MayCreate: true, DataDir: "/data", Nodes: []config.Address{{Name: "a", Peer: "a:1", Public: "a:2"}}}
	if err := checkUnused(cfg, disk); !errors.Is(err, syscall.EIO) {
		t.Fatalf("got %v", err)
	}
}
