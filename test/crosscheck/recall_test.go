package main

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lanternway/logitx/test/crosscheck/cluster"
	"github.com/lanternway/logitx/test/crosscheck/probe"
	"github.com/lanternway/logitx/test/crosscheck/record"
)

func TestARestoredNodeRecallsOnlyAProvedGeneration(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	defer cancel()
	node := newNode(t)
	admin := node.found("init")
	_, err := cluster.AwaitHealth(ctx, admin)
	check(t, err)
	recall := probe.NewRecall(ctx, admin)

	backup, err := os.Create(filepath.Join(t.TempDir(), "backup"))
	check(t, err)
	defer backup.Close()
	stream, err := admin.Patient().Backup(0)
	check(t, err)
	check(t, stream.Save(backup))
	recall.MoveOn()

	admin = node.found("restore", "--backup", backup.Name())
	_, err = cluster.AwaitHealth(ctx, admin)
	check(t, err)
	r := new(record.Record)
	recall.Check(ctx, admin, r)
	if o := r.Ops[0]; o.Reason != "" {
		t.Errorf("%s: %s", o.ID, o.Detail)
	}
}
