package main

import (
	"os"
	"testing"
	"time"
)

// The limit KNOWN-B5. Only one node of three has lost synced writes, but its marker went back with its disk, as in a snapshot of a whole machine.
func TestANodeThatIsRestoredWithItsMarkerCanCostAReceipt(t *testing.T) {
	f := newFork(t)
	f.restoreBWithItsMarker()
	if again := f.upload(f.site, f.a-1, 0, 2).ID; again == f.forgotten[0] {
		t.Errorf("the receipt %s has survived, so the fault model is out of date", again)
	}
}

// awaitC demands that a and b wait, and say why, and that the receipts are there once c is back.
func (f *fork) awaitC(why string) {
	f.serve(f.b)
	f.serve(f.a)
	f.awaitStatus(why)
	if within(3*time.Second, func() bool { return f.passesBarrier("admin.json", f.a) }) {
		f.Fatal("the two nodes that lack the receipt serve")
	}
	f.serve(f.c)
	if again := f.upload(f.site, f.a-1, 0, 2).ID; again != f.forgotten[0] {
		f.Errorf("the receipt %s is forgotten, and its retry got %s", f.forgotten[0], again)
	}
}

func TestAReceiptSurvivesOneNodeWhoseFilesAndMarkerAreCopiedBack(t *testing.T) {
	f := newFork(t)
	f.putBackBWithItsMarker(copyFiles)
	f.forgetPeers(f.a)
	f.awaitC("its files are copies")
}

func TestAReceiptSurvivesOneNodeThatIsCreatedAgainBesideOneThatRecallsIt(t *testing.T) {
	f := newFork(t)
	time.Sleep(2 * time.Second) // a node saves what it recalls once a second
	f.goOnWithoutA(3)
	anchor := f.file("node%d/ledger/anchor", f.a)
	ensure(os.Link(anchor, f.file("anchor")))
	f.loseDiskOfB()
	ensure(os.Rename(f.file("anchor"), anchor))
	f.run("create --config spare.json")
	f.awaitC("older than another node recalls it")
}
