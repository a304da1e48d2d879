package logstore

import (
	"crypto/rand"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/logitx/internal/ledger/marker"
	"github.com/lanternway/logitx/internal/ledger/replica"
)

func BenchmarkSave(b *testing.B) {
	s, _, err := Open(vfs.Default, b.TempDir(), "test", 0, quiet)
	if err != nil {
		b.Fatal(err)
	}
	defer s.Close()
	measure(b, func(w replica.Write) error { return s.Save([]replica.Write{w}, marker.Stamps{}) })
}

// measure saves what a node does at 25,000 uploads a second: three entries of 1,600 bytes a sync,
// and a trim to 64 MiB whenever there are 96. It takes about -benchtime 60000x to reach a steady state.
func measure(b *testing.B, save func(replica.Write) error) {
	const entryBytes, kept = 1600, 64 << 20 / 1600
	var w replica.Write
	var index uint64
	cpu, written := usage()
	for b.Loop() {
		w.Entries = nil
		for range 3 {
			index++
			w.Entries = append(w.Entries, &pb.Entry{Index: new(index), Data: make([]byte, entryBytes)})
			_, _ = rand.Read(w.Entries[len(w.Entries)-1].Data)
		}
		if index-w.State.Base.Index > kept*3/2 {
			w.State.Base.Index = index - kept
		}
		if err := save(w); err != nil {
			b.Fatal(err)
		}
	}
	cpuAfter, writtenAfter := usage()
	b.ReportMetric(float64(cpuAfter-cpu)/float64(b.N), "cpu-ns/op")
	b.ReportMetric(float64(writtenAfter-written)/float64(b.N), "written-B/op")
}

func usage() (cpuNs, writtenBytes int64) {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	text, _ := os.ReadFile("/proc/self/io")
	_, rest, _ := strings.Cut(string(text), "\nwrite_bytes: ")
	_, _ = fmt.Sscan(rest, &writtenBytes)
	return u.Utime.Nano() + u.Stime.Nano(), writtenBytes
}
