package main

import (
	"os"
	"testing"
)

func TestATokenThatAnInterruptedRotationLeftIsNotOfferedOnceItHasEnded(t *testing.T) {
	d := newDesk(t)
	d.run("init --dir . --data-dir {name} " + unusedHost())
	d.run("create --config node1.json")
	d.start("serve --config node1.json", "node1.log")
	d.run("status --wait --timeout 2m")
	d.run("admin rotate")
	left := d.read("admin.json")
	leave := func() { ensure(os.WriteFile(d.file("admin.json.pending"), []byte(left), 0o600)) }

	leave()
	d.run("admin recover --dir .")
	d.run("admin rotate")

	leave() // as in a copy of the directory, where no recovery ran
	d.fails("admin rotate", "token")
	d.run("admin rotate")
	leave()
	d.fails("user list --credentials admin.json.pending", "token")
}
