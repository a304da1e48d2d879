package main

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/lanternway/logitx/internal/cli/backup"
	"github.com/lanternway/logitx/internal/cli/local"
)

// feed runs a command with input, and gives all that it printed.
func (d desk) feed(input, line string) (string, error) {
	cmd := d.command(line)
	cmd.Stdin = strings.NewReader(input)
	output, err := cmd.CombinedOutput()
	return string(output), err
}

func TestABackupGoesThroughPipesAndTheRestoredClusterPassesTheBench(t *testing.T) {
	old := newDesk(t)
	address := must(local.Addresses(1))[0]
	host := address.Public + "," + address.Peer
	old.run("init --dir . --data-dir {name} " + host)
	old.run("create --config node1.json")
	node := old.serve(1)
	old.run(smallExchange)
	old.run("site add a --exchange x --out a.json")
	old.upload(old.client("a.json"), 0, 0, 1)

	var stream, summary bytes.Buffer
	cmd := old.command("backup - --json")
	cmd.Stdout, cmd.Stderr = &stream, &summary
	if err := cmd.Run(); err != nil || !strings.Contains(summary.String(), `"uploads": 1`) || exists(old.file("-")) {
		t.Fatalf("%v: %s", err, &summary)
	}
	end(node, syscall.SIGTERM)
	if output, err := old.feed(stream.String()[:stream.Len()-1], "verify -"); err == nil {
		t.Errorf("a stream that was cut off passed: %s", output)
	}
	if output, err := old.feed(stream.String()+stream.String(), "verify -"); err == nil || !strings.Contains(output, "more follows") {
		t.Errorf("two backups in one file gave: %s", output)
	}

	d := anotherDesk(t)
	for _, line := range []string{
		"verify -", fmt.Sprintf("restore --backup - --dir . --data-dir {name} --authority %s %s", old.file("authority.json"), host), "create --config node1.json --backup -",
	} {
		if output, err := d.feed(stream.String(), line); err != nil {
			t.Fatalf("logitx %s: %v\n%s", line, err, output)
		}
	}
	ensure(os.MkdirAll(d.file("node1/restoring/payloads"), 0o700)) // as an interrupted restore leaves it
	d.serve(1)
	d.run("verify", "2 versions", "1 upload that", "1 upload that")
	if exists(d.file("node1/restoring")) {
		t.Error("what an interrupted restore left is still there")
	}
	d.run("open")
	d.installLab()
	d.run("bench "+must(filepath.Abs("../../test/lab/bench/testdata/steady.toml"))+" --duration 1s --cluster admin.json", " 0 violations")
}

func TestACommandThatCannotStreamRefusesADashOrADevice(t *testing.T) {
	d := newDesk(t)
	d.installLab()
	for _, line := range []string{
		"site add a --exchange x --out -", "reader rotate a --exchange x --out -", "site import a.csv --exchange x --out-dir -", "export - --exchange x",
		"link --out=-", "site import - --exchange x --dry-run", "init --dir - a.example.org", "dev --dir -", "manifest pack . --out -", "restore --backup a --authority - --dir b c",
	} {
		d.fails(line, "standard input or output")
	}
	d.fails("site rotate a --exchange x --out /dev/stdout", "ordinary file")
	if exists(d.file("-")) {
		t.Error("a file named - was written")
	}
}

func TestABackupThatAllowsMissingUploadsSavesTheRestWhileTheirHoldersAreDown(t *testing.T) {
	d := newDesk(t)
	d.dev("--nodes 6 --zones 3")
	d.run("exchange create x --classes a,b --shards 240 --items-per-shard 4")
	d.run("site add a --exchange x --out a.json")
	site := d.client("a.json")
	for shard := range uint32(12) {
		d.upload(site, 0, 20*shard+shard%2, 1)
	}
	d.kill(d.pid(4), d.pid(5), d.pid(6)) // the three without a vote
	d.fails("backup whole --timeout 2s")
	s := parse[backup.Summary](d.run("backup rest --allow-missing --json"))
	if s.Uploads != 12 || s.Missing == 0 || s.Missing == 12 || exists(d.file("whole")) {
		t.Errorf("the backup lacks %d of %d uploads", s.Missing, s.Uploads)
	}
	d.run("verify rest", "were on no node")
}

func TestANodeOutlivesTheReaderOfItsLog(t *testing.T) {
	d := newDesk(t)
	address := must(local.Addresses(1))[0]
	d.run("init --dir . --data-dir {name} " + address.Public + "," + address.Peer)
	d.run("create --config node1.json")
	reader, writer, err := os.Pipe()
	ensure(errors.Join(err, reader.Close()))
	node := d.command("serve --config node1.json")
	node.Stderr = writer
	ensure(errors.Join(node.Start(), writer.Close()))
	defer func() {
		ensure(node.Process.Signal(syscall.SIGTERM))
		if err := node.Wait(); err != nil {
			t.Errorf("the node ended with %v", err)
		}
	}()
	d.run("status --wait", "Serving")
}
