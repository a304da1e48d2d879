package main

import (
	"fmt"
	"os/exec"
	"syscall"
	"testing"

	"github.com/lanternway/logitx/internal/cli/local"
)

// serveAlone starts a sole voter through env, with a flag that says what it inherits for SIGHUP.
func (d desk) serveAlone(envFlag string) *local.Process {
	if exec.Command("env", envFlag, "true").Run() != nil {
		d.Skip("this needs the env of GNU coreutils")
	}
	address := must(local.Addresses(1))[0]
	d.run(fmt.Sprintf("init --dir . --data-dir {name} %s,%s", address.Public, address.Peer))
	d.run("create --config node1.json")
	cmd := d.command("serve --config node1.json")
	cmd.Path = must(exec.LookPath("env"))
	cmd.Args = append([]string{"env", envFlag}, cmd.Args...)
	p := must(local.Start(cmd, d.file("node1.log")))
	d.Cleanup(func() { end(p, syscall.SIGTERM) })
	d.run("status --wait --timeout 2m")
	return p
}

func TestAHangUpStopsANodeCleanlyAndItSaysWhy(t *testing.T) {
	d := newDesk(t)
	p := d.serveAlone("--default-signal=HUP")
	end(p, syscall.SIGHUP)
	if p.Err != nil {
		t.Errorf("the node ended with %v", p.Err)
	}
	d.contains("the log", d.read("node1.log"), `"msg":"stopped","reason":"hangup`)
}

func TestANodeUnderNohupIgnoresAHangUp(t *testing.T) {
	d := newDesk(t)
	p := d.serveAlone("--ignore-signal=HUP")
	ensure(p.Signal(syscall.SIGHUP))
	d.run("status --wait --timeout 2m")
	end(p, syscall.SIGTERM)
	d.contains("the log", d.read("node1.log"), `"msg":"stopped","reason":"terminated`)
}
