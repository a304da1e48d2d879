package node_test

import (
	"io"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/wire"
)

// bytesOfBackups estimates the live memory that backups have allocated themselves, or for their pins.
func bytesOfBackups() (total int64) {
	runtime.GC()
	runtime.GC() // the profile is a collection behind
	count, _ := runtime.MemProfile(nil, false)
	records := make([]runtime.MemProfileRecord, 2*count+100)
	count, _ = runtime.MemProfile(records, false)
	for _, record := range records[:count] {
		var stack string
		for frames, more := runtime.CallersFrames(record.Stack()), true; more; {
			var frame runtime.Frame
			frame, more = frames.Next()
			stack += frame.Function + "\n"
		}
		// What the state's store allocates goes into its cache, which has a size of its own.
		if at := strings.Index(stack, "internal/node."); at >= 0 && strings.Contains(stack, "Backup") && !strings.Contains(stack[:at], "internal/fsm") {
			total += record.InUseBytes()
		}
	}
	return total
}

func TestABackupKeepsNoListOfAllUploadsInMemory(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	const sites, shards = 512, 64
	c := newCrowd(startNodes(t, 1, node.ListThresholds{})[0], sites, shards, oneValue)
	c.upload(c.sites, 1, 7)
	defer func(rate int) { runtime.MemProfileRate = rate }(runtime.MemProfileRate)
	runtime.MemProfileRate = 512
	before, during := bytesOfBackups(), int64(0)
	stream := &slowReader{meanwhile: sync.OnceFunc(func() { during = bytesOfBackups() })}
	require(t, c.Backup(node.Caller{Principal: c.principal(adminToken)}, stream, false))
	if each := (during - before) / (sites * shards); each < 1 || each >= int64(len(wire.Digest{})) {
		t.Errorf("the backup has kept %d bytes for each upload", each)
	}

	parts, err := wire.NewPartReader(stream, wire.MediaBackup, new(wire.Backup))
	uploads := 0
	for err == nil {
		var kind byte
		if kind, _, err = parts.Next(); err == nil && kind == wire.PartUpload {
			uploads++
		}
	}
	if err != io.EOF || uploads != sites*shards {
		t.Errorf("it has %d uploads, and ends with %v", uploads, err)
	}
}
