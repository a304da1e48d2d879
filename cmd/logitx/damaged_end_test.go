package main

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

// editLog changes the newest segment of a stopped node's log, in place.
func (d desk) editLog(node int, edit func(segment []byte) []byte) {
	path := d.newestSegment(node)
	ensure(os.WriteFile(path, edit(must(os.ReadFile(path))), 0o600))
}

func (d desk) newestSegment(node int) string {
	files := must(filepath.Glob(d.file("node%d/ledger/*.log6", node)))
	return files[len(files)-1]
}

func (d desk) trustDisks(files ...string) {
	for _, file := range files {
		d.write(file, strings.Replace(d.read(file), "{", `{"trust_disk": true,`, 1))
	}
}

const saltBytes = 8

func zeroLastSector(segment []byte, _ int) []byte {
	clear(segment[(len(segment)-600)/4096*4096:])
	return segment
}

func flipABitInFourRecords(segment []byte, _ int) []byte {
	rest := segment
	for range 4 {
		at := bytes.LastIndex(rest, segment[:saltBytes])
		segment[at+20] ^= 1
		rest = rest[:at]
	}
	return segment
}

// cutOffTheReceipt leaves a log that ends with a whole record.
func cutOffTheReceipt(segment []byte, sizeBefore int) []byte {
	return segment[:bytes.LastIndex(segment[:sizeBefore], segment[:saltBytes])]
}

// The first node's operator has given both kinds of word, and both are true: nothing was restored.
func TestNoWordAboutRestoresCoversADamagedEndOfTheLog(t *testing.T) {
	for name, c := range map[string]struct {
		damage   func(segment []byte, sizeBeforeReceipt int) []byte
		renewals int // of the anchor, between the last receipt and the power cut
		vouch    string
	}{
		"a zeroed sector":         {zeroLastSector, 0, "node vouch node1 --confirm"},
		"flipped bits":            {flipABitInFourRecords, 0, "node vouch node1 --torn --confirm"},
		"records the anchor knew": {cutOffTheReceipt, 2, "node vouch node1 --torn --confirm"},
		"the very last records":   {cutOffTheReceipt, 0, "node vouch node1 --torn --confirm"},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t)
			nodes := d.foundThree()
			site := d.client("site.json")
			end(nodes[2], syscall.SIGKILL) // for longer than the damage reaches back, or its recollection would tell
			for shard := range uint32(40) {
				d.upload(site, 0, 10+shard, 1)
			}
			await(t, "a link to the anchor", func() bool { return os.Link(d.file("node1/ledger/anchor"), d.file("earlier-anchor")) == nil })
			time.Sleep(2 * time.Second)
			sizeBefore := int(must(os.Stat(d.newestSegment(1))).Size())
			saved := d.upload(site, 0, 0, 1)
			for range c.renewals {
				was := d.read("node1/ledger/anchor")
				await(t, "a new anchor", func() bool { return d.read("node1/ledger/anchor") != was })
			}
			d.cutPower(nodes)
			if c.renewals == 0 { // a power cut can undo one that has come by chance
				ensure(os.Rename(d.file("earlier-anchor"), d.file("node1/ledger/anchor")))
			}
			d.editLog(1, func(segment []byte) []byte { return c.damage(segment, sizeBefore) })
			d.trustDisks("node1.json", "node3.json")
			d.serve(1)
			d.serve(3)
			if within(6*time.Second, func() bool { return d.passesBarrier("admin.json", 1) }) {
				t.Fatal("trust_disk has let the damaged node go on")
			}
			d.fails(c.vouch, "damaged")
			d.serve(2)
			if again := d.upload(site, 0, 0, 1); again != saved {
				t.Errorf("got %v, not %v", again, saved)
			}
			if next := d.upload(site, 0, 0, 2); next.ID == saved.ID {
				t.Errorf("the receipt %s is issued twice", saved.ID)
			}
		})
	}
}

func TestATornWriteCostsOnlyAVouchThatNamesTheRisk(t *testing.T) {
	d := newDesk(t)
	nodes := d.foundThree()
	site := d.client("site.json")
	saved := d.upload(site, 0, 0, 1)
	d.cutPower(nodes)
	d.editLog(1, func(segment []byte) []byte { return append(segment, segment[:20]...) })
	d.trustDisks("node1.json", "node2.json")
	d.serve(2)
	const command = "node vouch node1 --torn --confirm"
	first := d.serve(1)
	d.awaitStatus(command)
	end(first, syscall.SIGKILL) // a restart does not make it forget
	nodes[0] = d.serve(1)
	d.fails("node vouch node1 --confirm", "can lose the receipts of the last seconds", command)
	d.run(command)
	if again := d.upload(site, 0, 0, 1); again != saved {
		t.Errorf("got %v, not %v", again, saved)
	}
	d.awaitVouches(1)
	d.cutPower(nodes[:1])
	d.serve(1)
	d.upload(site, 0, 0, 2)
}
