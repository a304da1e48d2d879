// Crosscheck tests a logitx cluster against its promises, from the outside. See README.md.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/lanternway/logitx/test/crosscheck/api"
	"github.com/lanternway/logitx/test/crosscheck/cluster"
	"github.com/lanternway/logitx/test/crosscheck/judge"
	"github.com/lanternway/logitx/test/crosscheck/load"
	"github.com/lanternway/logitx/test/crosscheck/probe"
	"github.com/lanternway/logitx/test/crosscheck/record"
)

func main() {
	commands := map[string]func(*flag.FlagSet) error{"local": local, "drive": drive, "judge": judgeFile}
	if len(os.Args) < 2 || commands[os.Args[1]] == nil {
		log.Fatal("usage: crosscheck local|drive|judge [flags]; each has -help")
	}
	if err := commands[os.Args[1]](flag.NewFlagSet(os.Args[1], flag.ExitOnError)); err != nil {
		log.Fatal(err)
	}
}

func loadFlags(flags *flag.FlagSet) *load.Options {
	o := new(load.Options)
	flags.Uint64Var(&o.Seed, "seed", uint64(time.Now().Unix()), "chooses the load and the faults")
	flags.IntVar(&o.Rate, "rate", 2000, "new uploads a second, before retries")
	flags.IntVar(&o.Sites, "sites", 96, "sites")
	flags.IntVar(&o.Shards, "shards", 128, "shards")
	flags.IntVar(&o.Classes, "classes", 7, "classes")
	flags.IntVar(&o.Items, "items", 250, "items in a shard")
	flags.DurationVar(&o.Period, "generation", time.Second, "the generation's period")
	flags.DurationVar(&o.PayloadRetention, "window", 15*time.Second, "how long earlier versions keep their labels")
	// This makes the nodes pack the uploads, which in the lab raised the rate from 13,900 a second to 19,500. It is off because
	// random values are the harder case for disks and links. Turn it on to check the packed path, which real predictions take. See
	// journal/packed-payloads.md.
	flags.BoolVar(&o.Compressible, "compressible", false, "send values that nodes can pack")
	// This tries payloads that several receipts share, and has no gain to measure. It is off because real uploads seldom are alike.
	// Turn it on after a change to how payloads are kept or freed. See journal/eighth-check.md.
	flags.BoolVar(&o.Twins, "twins", false, "give many uploads the same content")
	return o
}

// local runs a cluster on this machine, and causes the faults itself.
func local(flags *flag.FlagSet) error {
	binary := flags.String("logitx", "bin/logitx", "the `binary` to check")
	dir := flags.String("dir", "out/crosscheck", "a new `directory` for disks, logs and the record")
	nodes := flags.Int("nodes", 3, "nodes")
	zones := flags.Int("zones", 0, "zones")
	names := flags.String("faults", strings.Join(cluster.Scenes(), ","), "the faults to play")
	disk := flags.String("disk", "", "give each node a file system of this `size`, such as 8G, which faults can fill")
	restores := flags.Int("restores", 0, "take backups under load; afterwards make an override, and restore this many")
	options := loadFlags(flags)
	flags.Parse(os.Args[2:])
	path, err := filepath.Abs(*dir)
	if err = errors.Join(err, cluster.Isolate()); err != nil {
		return err
	}
	c, err := cluster.Start(*binary, path, *nodes, *zones, *disk)
	if err != nil {
		return err
	}
	if *restores > 0 {
		options.Backups = path
	}
	l, err := observe(c.Admin, *options, func() ([]record.Fault, error) {
		return c.Play(context.Background(), strings.FieldsFunc(*names, func(r rune) bool { return r == ',' }), options.Seed)
	})
	if err == nil {
		err = playMoments(c, l)
	}
	if err == nil && *restores > 0 {
		err = playSequels(c, l, *restores)
	}
	c.Stop()
	if l == nil {
		return err
	}
	r := l.Record
	removeBackups(r)
	return errors.Join(err, c.Err, r.Save(filepath.Join(path, "record.gz")), report(r))
}

// drive loads a cluster that is already running, while something else causes the faults.
func drive(flags *flag.FlagSet) error {
	credentials := flags.String("credentials", "admin.json", "the administrator's `file`")
	out := flags.String("record", "record.gz", "the `file` to write")
	duration := flags.Duration("duration", time.Minute, "of the load, unless SIGTERM ends it sooner")
	options := loadFlags(flags)
	flags.Parse(os.Args[2:])
	admin, err := api.Open(*credentials)
	if err != nil {
		return err
	}
	l, err := observe(admin, *options, func() ([]record.Fault, error) {
		ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
		defer stop()
		select {
		case <-ctx.Done():
		case <-time.After(*duration):
		}
		return nil, nil
	})
	if l == nil {
		return err
	}
	return errors.Join(err, l.Record.Save(*out))
}

// judgeFile judges a saved record.
func judgeFile(flags *flag.FlagSet) error {
	path := flags.String("record", "record.gz", "the `file` to judge")
	faults := flags.String("faults", "", "a JSON `file` of the faults that something else caused")
	flags.Parse(os.Args[2:])
	r, err := record.Load(*path)
	if err != nil {
		return err
	}
	if *faults != "" {
		data, err := os.ReadFile(*faults)
		if err = errors.Join(err, json.Unmarshal(data, &r.Faults)); err != nil {
			return err
		}
	}
	return report(r)
}

// A run has exchanges of its own on a cluster.
type run struct {
	*load.Load
	keepsake *probe.Keepsake
	recall   *probe.Recall
}

// observe records the load for as long as meanwhile takes, settles it, and runs the probes.
func observe(admin *api.Client, options load.Options, meanwhile func() ([]record.Fault, error)) (*run, error) {
	ctx := context.Background()
	if _, err := cluster.AwaitHealth(ctx, admin); err != nil {
		return nil, err
	}
	l, err := load.New(ctx, admin, options)
	if err != nil {
		return nil, err
	}
	r := &run{l, probe.NewKeepsake(ctx, admin), probe.NewRecall(ctx, admin)}
	log.Printf("loading, with seed %d", options.Seed)
	loading, stop := context.WithCancel(ctx)
	go func() { l.Record.Faults, err = meanwhile(); stop() }()
	l.Run(loading)
	log.Print("settling")
	ctx, cancel := context.WithTimeout(ctx, 15*time.Minute)
	defer cancel()
	if _, unwell := cluster.AwaitHealth(ctx, admin); unwell != nil {
		return r, errors.Join(err, unwell)
	}
	err = errors.Join(err, l.Settle(ctx))
	log.Print("probing")
	probe.Run(ctx, admin, l.Record)
	r.keepsake.Check(ctx, admin, l.Record)
	r.recall.MoveOn()
	return r, err
}

func report(r *record.Record) error {
	verdict := judge.Judge(r)
	verdict.Print(os.Stdout)
	if broken := verdict.Broken(); len(broken) > 0 {
		return fmt.Errorf("broken: %s", strings.Join(broken, "; "))
	}
	return nil
}
