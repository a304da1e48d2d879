package server

import (
	"io"
	"runtime/debug"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/ledger"
)

// A waitingBackup calls itself at its first read, and has no bytes.
type waitingBackup func()

func (wait waitingBackup) Read([]byte) (int, error) {
	wait()
	return 0, io.ErrUnexpectedEOF
}

func TestARestoreKeepsAsLittleGarbageAsANode(t *testing.T) {
	const unpaced = 777
	t.Setenv("GOGC", "")
	t.Setenv("GOMEMLIMIT", "")
	defer debug.SetGCPercent(debug.SetGCPercent(unpaced))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	isPaced := func() bool {
		sample := []metrics.Sample{{Name: "/gc/gogc:percent"}}
		metrics.Read(sample)
		return sample[0].Value.Uint64() != unpaced
	}
	wait := func() {
		for deadline := time.Now().Add(30 * time.Second); !isPaced() && time.Now().Before(deadline); {
			time.Sleep(time.Millisecond)
		}
	}
	if err := stage(new(config.Node), Env{}, "", waitingBackup(wait), nil, ledger.Mark{}); err == nil || !isPaced() {
		t.Errorf("the restore gave %v, and has left the collector to itself", err)
	}
}
