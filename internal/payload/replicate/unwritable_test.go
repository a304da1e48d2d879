package replicate_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lanternway/logitx/internal/server"
	"github.com/lanternway/logitx/test/lab/cluster"
)

// forbidNewFiles does to a folder what a wrong owner does. Permissions do not hold root back, so for root it is made immutable.
func forbidNewFiles(t *testing.T, dir string) (allow func()) {
	if os.Geteuid() != 0 {
		if err := os.Chmod(dir, 0o500); err != nil {
			t.Fatal(err)
		}
		allow = func() { _ = os.Chmod(dir, 0o700) }
		t.Cleanup(allow)
		return allow
	}
	const immutable = 0x10
	f, err := os.Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = f.Close() })
	flags, err := unix.IoctlGetUint32(int(f.Fd()), unix.FS_IOC_GETFLAGS)
	if err == nil {
		err = unix.IoctlSetPointerInt(int(f.Fd()), unix.FS_IOC_SETFLAGS, int(flags|immutable))
	}
	if err != nil {
		t.Skipf("the folder cannot be made immutable here: %v", err)
	}
	allow = func() { _ = unix.IoctlSetPointerInt(int(f.Fd()), unix.FS_IOC_SETFLAGS, int(flags)) }
	t.Cleanup(allow)
	return allow
}

// Such a node has the whole log, but every receipt needs both of the others. No upload has come to show that.
func TestStatusDoesNotCountOnANodeThatCannotCreateFilesOfPayloads(t *testing.T) {
	l := startLabWith(t, cluster.Options{Nodes: 3, Plan: []cluster.Fault{{Do: cluster.Kill}}})
	l.awaitHealthy()
	dir := filepath.Join(l.Dir(), "node3", server.PayloadDir)
	allow := forbidNewFiles(t, dir)
	began := time.Now()
	l.awaitWords("node3 is stalled", dir)
	if took, limit := time.Since(began), 5*time.Second; took > limit {
		t.Errorf("status named the folder after %v, which is more than %v", took, limit)
	}
	l.uploadSome(1, 3)
	status, err := l.admin.StatusAt(l.ctx, 0)
	if err != nil || status.Tolerates.Stops != 0 {
		t.Fatalf("status says %+v, %v", status, err)
	}
	stopped := l.begin(cluster.Kill, 2)
	l.awaitWords("Not serving")

	allow()
	l.uploadSome(1, 1)
	l.must(stopped.End())
	l.awaitHealthy()
}
