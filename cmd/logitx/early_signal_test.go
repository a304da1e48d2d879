package main

import (
	"os"
	"syscall"
	"testing"
)

func TestANodeStopsForARebootThatIsAnnouncedWhileItReadsItsFile(t *testing.T) {
	d := newDesk(t)
	d.run("init --dir . --data-dir {name} " + unusedHost())
	d.run("create --config node1.json")
	ensure(syscall.Mkfifo(d.file("pipe"), 0o600))
	node := d.start("serve --config pipe", "node1.log")
	pipe := must(os.OpenFile(d.file("pipe"), os.O_WRONLY, 0)) // which returns once the node has opened it
	node.Signal(syscall.SIGUSR2)
	must(pipe.WriteString(d.read("node1.json")))
	ensure(pipe.Close())
	await(t, "the node to stop", node.Ended)
	if node.Err != nil {
		t.Error(node.Err)
	}
}
