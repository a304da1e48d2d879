package main

import (
	"context"
	"errors"
	"log"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/lanternway/logitx/test/crosscheck/cluster"
	"github.com/lanternway/logitx/test/crosscheck/record"
)

// playMoments goes back to each moment at which a fault copied the disks, and overrides the survivor under load.
func playMoments(c *cluster.Cluster, l *run) error {
	for _, m := range c.Moments {
		s := record.Sequel{Name: "an override after " + m.Name, From: l.CaughtUp(m.Survivor, m.At), To: m.At, Struck: true, Led: m.Led}
		log.Print(s.Name)
		ctx, cancel := context.WithTimeout(context.Background(), 3*time.Minute)
		defer cancel()
		c.GoBack(m)
		if err := l.Press(ctx, s, func(ctx context.Context) error { return c.OverrideAt(ctx, m.Survivor) }); err != nil {
			return err
		}
		if err := l.Resume(ctx, c.Admin, s, func() error { return c.Relay(ctx) }); err != nil {
			return err
		}
		l.keepsake.Check(ctx, c.Admin, l.Record)
	}
	return nil
}

// playSequels ends the cluster's incarnation by an override, and then restores so many of the backups that were taken under load.
func playSequels(c *cluster.Cluster, l *run, restores int) error {
	play := func(s record.Sequel, begin func(context.Context) error) error {
		log.Print(s.Name)
		ctx, cancel := context.WithTimeout(context.Background(), 10*time.Minute)
		defer cancel()
		if err := begin(ctx); err != nil {
			return err
		}
		err := l.Resume(ctx, c.Admin, s, func() error { return c.Relay(ctx) })
		l.keepsake.Check(ctx, c.Admin, l.Record)
		l.recall.Check(ctx, c.Admin, l.Record)
		return err
	}
	var err error
	if len(c.Moments) == 0 { // or the first incarnation has ended already, and the judge holds every sequel against that one
		err = play(record.Sequel{Name: "an override", From: record.Now(), To: record.Now()}, c.Override)
	}
	for i := 1; i <= restores && err == nil; i++ {
		backups := struckBackups(l.Record, []string{record.Slow, record.Quick}[i%2])
		if len(backups) == 0 { // few slow ones outlive their node
			backups = struckBackups(l.Record, record.Quick)
		}
		if len(backups) == 0 {
			return errors.New("no backup was taken during a fault")
		}
		backup := backups[i*(len(backups)-1)/restores]
		err = play(record.Sequel{Name: "a restore of " + filepath.Base(backup.ID), From: backup.Start, To: backup.End},
			func(ctx context.Context) error { return c.Restore(ctx, backup.ID) })
	}
	return err
}

// struckBackups gives the whole backups that were under way during a fault.
func struckBackups(r *record.Record, form string) []*record.Op {
	return slices.DeleteFunc(slices.Clone(r.Ops), func(op *record.Op) bool {
		return op.Kind != record.Backup || op.Form != form || op.Reason != "" ||
			!slices.ContainsFunc(r.Faults, func(f record.Fault) bool { return op.Start < f.End && f.Begin < op.End })
	})
}

func removeBackups(r *record.Record) {
	for _, op := range r.Ops {
		if op.Kind == record.Backup {
			os.Remove(op.ID)
		}
	}
}
