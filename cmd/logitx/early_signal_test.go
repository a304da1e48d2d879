package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestANodeStopsForARebootThatIsAnnouncedWhileItReadsItsFile(t *testing.T) {
	d := newDesk(t)
	d.run("init --dir . --data-dir {name} " + unusedHost())
	d.run("create --config node1.json")
	ensure(syscall.Mkfifo(d.file("pipe"), 0o600))
	node := d.start("serve --config pipe", "node1.log")
	pipe := must(os.OpenFile(d.file("pipe"), os.O_WRONLY, 0)) // which returns once the node has opened it
	d.write("copy", d.read("node1.json"))
	ensure(os.Rename(d.file("copy"), d.file("pipe"))) // the node reads its file again, and would wait at a pipe for good
	node.Signal(syscall.SIGUSR2)
	must(pipe.WriteString(d.read("node1.json")))
	ensure(pipe.Close())
	await(t, "the node to stop", node.Ended)
	if node.Err != nil {
		t.Error(node.Err)
	}
}

// Go's trace of the packages that it initializes goes to a pipe that is full, which holds the process in that gap.
func TestANodeStopsForARebootThatIsAnnouncedBeforeItsOwnCodeRuns(t *testing.T) {
	d := newDesk(t)
	d.run("init --dir . --data-dir {name} " + unusedHost())
	d.run("create --config node1.json")
	log, stderr, err := os.Pipe()
	ensure(err)
	defer log.Close()
	must(stderr.Write(bytes.Repeat([]byte("\n"), must(unix.FcntlInt(stderr.Fd(), unix.F_GETPIPE_SZ, 0)))))
	node := d.command("serve --config node1.json")
	node.Path = must(filepath.Abs("../../bin/logitx")) // as the Makefile links it
	node.Env = append(node.Environ(), "GODEBUG=inittrace=1")
	node.Stderr = stderr
	ensure(errors.Join(node.Start(), stderr.Close()))
	defer func() { _ = errors.Join(node.Process.Kill(), node.Wait()) }()
	isIn := func(mask string) bool {
		_, status, _ := strings.Cut(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/status", node.Process.Pid)))), mask)
		return must(strconv.ParseUint(strings.Fields(status)[0], 16, 64))&(1<<(syscall.SIGUSR2-1)) != 0
	}
	await(t, "Go to take the signal over", func() bool { return isIn("SigCgt:") })
	ensure(node.Process.Signal(syscall.SIGUSR2))
	await(t, "the signal to be delivered or held back", func() bool { return !isIn("ShdPnd:") || isIn("SigBlk:") })
	time.Sleep(time.Second) // the end of its handler leaves no trace to wait for
	ensure(log.SetReadDeadline(time.Now().Add(30 * time.Second)))
	if _, err := io.Copy(io.Discard, log); err != nil {
		t.Fatal("the node has gone on to serve")
	}
	if err := node.Wait(); err != nil {
		t.Error(err)
	}
}
