package main

import (
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"regexp"
	"runtime"
	"runtime/debug"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/lanternway/logitx/internal/cli/console"
	"github.com/lanternway/logitx/test/lab/torture"
)

func tortureCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "torture", Short: "Play seeded schedules of faults on local clusters, and check the promises",
		Long: `Play seeded schedules of faults on local clusters of 3 and 5 nodes, or of zones, under load. Each takes about 25 s.
The clients' record is checked against the four promises, and once the faults are lifted the cluster must
become whole and make progress, unaided. What status says that the cluster can survive is inflicted on it.
test/lab/torture/README.md has the faults and the scenarios.

A failure's schedule, record and logs are kept. The exit status is 1 if there is one.`,
		Example: "  logitx torture --runs 200\n  logitx torture --seed 1234 --runs 8 --repeat\n  logitx torture --only fence --runs 16",
		Args:    console.Arguments(0),
	}
	var options torture.Options
	flags := cmd.Flags()
	runs := flags.Int("runs", 8, "how many schedules to play")
	parallel := flags.Int("parallel", max(1, runtime.GOMAXPROCS(0)/3), "how many to play at once")
	first := flags.Uint64("seed", 0, "the first schedule's seed; the others count up from it (default: a new one)")
	// This tries clusters with zones, and has no gain to measure. It is off because most clusters have none. Turn it on after a
	// change to copies or membership. See journal/torture.md.
	zoned := flags.Bool("zones", false, "begin at a new seed whose clusters have zones")
	cmd.MarkFlagsMutuallyExclusive("seed", "zones")
	// This brings back a failure that depends on timing, and has no gain to measure. It is off because new seeds try more schedules.
	// Turn it on to trace one seed. See journal/torture.md.
	repeat := flags.Bool("repeat", false, "play the same seed each time, to bring a failure back")
	only := flags.String("only", "", "skip the seeds whose schedule's name does not match this `REGEXP`")
	flags.StringVar(&options.KeepDir, "keep", "torture-failures", "the `DIR` in which failures are kept")
	flags.DurationVar(&options.MaxGap, "max-gap", 3*time.Second, "the longest wait for a receipt while a majority should be sound; 0 on a machine too busy to tell")
	asJSON := flags.Bool("json", false, "print a line of JSON for each schedule")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		options.WithheldLists = options.MaxGap == 0
		if !flags.Changed("seed") {
			*first = torture.FirstChanging + rand.Uint64N(torture.FirstZoned*0.99)
		}
		if *zoned {
			*first += torture.FirstZoned
		}
		wanted, err := regexp.Compile(*only)
		if err != nil || *runs < 1 || *parallel < 1 {
			return console.Misuse(cmd, fmt.Errorf("--only must be a regular expression, and --runs and --parallel at least 1"))
		}
		schedules := torture.Schedules(*first, *runs, wanted)
		if schedules == nil {
			return console.Misuse(cmd, fmt.Errorf("no schedule's name matches %q", *only))
		}
		debug.SetGCPercent(300) // the clients of all schedules share this process
		slog.SetLogLoggerLevel(slog.LevelWarn)
		cmd.PrintErrf("playing %d schedules from seed %d, %d at once\n", *runs, *first, *parallel)

		var mu sync.Mutex
		var failed []uint64
		var challenges, amidFaults, withSnapshots int
		playing, ctx := errgroup.WithContext(cmd.Context())
		playing.SetLimit(*parallel)
		for i := 0; i < len(schedules) && ctx.Err() == nil; i++ {
			if *repeat {
				schedules[i] = schedules[0]
			}
			playing.Go(func() error {
				outcome, err := torture.Play(ctx, schedules[i], options)
				if err != nil {
					return err
				}
				mu.Lock()
				defer mu.Unlock()
				if len(outcome.Violations) > 0 {
					failed = append(failed, outcome.Seed)
				}
				challenges += outcome.Challenges
				amidFaults += outcome.ChallengesAmidFaults
				withSnapshots += min(outcome.Snapshots, 1)
				if *asJSON {
					return json.NewEncoder(cmd.OutOrStdout()).Encode(outcome)
				}
				printOutcome(cmd.OutOrStdout(), outcome)
				return nil
			})
		}
		if err := playing.Wait(); err != nil {
			return err
		}
		cmd.PrintErrf("%d claims of status were tested, %d of them beside other faults; %d schedules passed through a snapshot\n",
			challenges, amidFaults, withSnapshots)
		if failed != nil {
			return fmt.Errorf("%d of %d schedules failed: seeds %v\nNext: read report.txt in %s", len(failed), *runs, failed, options.KeepDir)
		}
		cmd.PrintErrf("all %d passed\n", *runs)
		return nil
	}
	return cmd
}

func printOutcome(w io.Writer, o torture.Outcome) {
	verdict := "ok  "
	if len(o.Violations) > 0 {
		verdict = "FAIL"
	}
	fmt.Fprintf(w, "%s seed %d: %s on %d nodes, %d faults, %d claims tested, %d snapshots, %d receipts, %d versions recomputed, longest gap %.1fs, took %.0fs\n",
		verdict, o.Seed, o.Name, o.Nodes, o.Faults, o.Challenges, o.Snapshots, o.Counted, o.VersionsChecked, o.LongestGapS, o.ElapsedS)
	if o.Disaster != "" {
		fmt.Fprintf(w, "     it ended with a %s and an override\n", o.Disaster)
	}
	shown := map[string]bool{}
	for _, v := range o.Violations {
		if !shown[v.Rule] {
			fmt.Fprintf(w, "     %v\n", v)
		}
		shown[v.Rule] = true
	}
	if len(o.Violations) > 0 && o.HeldUpS > 0.25 {
		fmt.Fprintf(w, "     this machine held the clients up for %.1fs at a time; if the failure is a wait, lower --parallel\n", o.HeldUpS)
	}
	if o.Kept != "" {
		fmt.Fprintf(w, "     kept in %s\n", o.Kept)
	}
}
