package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/base/words"
	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/cli/console"
	"github.com/lanternway/logitx/internal/cli/sitelist"
	"github.com/lanternway/logitx/internal/wire"
)

func siteImportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "import SITES.csv --exchange X --out-dir DIR", Args: console.Arguments(1),
		Short: "Enrol many sites, all or none, and write DIR/NAME.json for each",
		Long: `Enrol many sites, all or none, and write DIR/NAME.json for each. Try it with --dry-run first, and read the counts.

The table has the columns name, kind (or type) and region (or district, province or county). Other columns are ignored.
Kinds and regions decide the vote: each hospital is a voice, and so are the clinics of a region where hospitals are few.
So an empty cell is refused unless --kind or --region says what it means, and "North" and "NORTH" are one region.

It is safe to repeat, also after adding rows. A site that is enrolled already keeps its token. If the table gives it
another kind or region, the command refuses, or with --update changes it as "logitx site set" does.

With --invite it writes a code to DIR/NAME.txt instead. The site runs "logitx-site join CODE", which makes the token there.
A code works once. A repeat gives new codes to the sites whose codes ended before they had joined. If the codes
are lost or have leaked, --reissue gives new ones to all the sites that have not joined, and ends their old ones.

If DIR has the files of another exchange for these sites, those stay as they are, and the new ones go to DIR/X.`,
		Example: "  logitx site import sites.csv --exchange xray --dry-run\n  logitx site import sites.csv --exchange xray --out-dir codes --invite 14d",
	}
	exchange, f := exchangeFlag(cmd), cmd.Flags()
	var options sitelist.Options
	dir := f.String("out-dir", "", "the `DIR` for the credentials files")
	f.StringVar(&options.Kind, "kind", "", "the kind of the sites that the table gives none: clinic or hospital")
	region := f.String("region", "", "the region `NAME` of the sites that the table gives none; with '' each is a region of its own")
	f.BoolVar(&options.Update, "update", false, "change the kinds and regions of enrolled sites to those in the table")
	// With this, no lasting secret is sent to a site or left with the operator. It is off because a site must then reach the cluster
	// before it can work, and needs level 1 and the Python package. Turn it on unless the files are installed by hand.
	// See journal/invitations.md.
	var invite lifetime
	f.Var(&invite, "invite", "write single-use codes that last this long, such as 14d, in place of credentials")
	reissue := f.Bool("reissue", false, "with --invite: replace the codes of all the sites that have not joined")
	dryRun := f.Bool("dry-run", false, "check the table and print the counts, and change nothing")
	cmd.MarkFlagsOneRequired("out-dir", "dry-run")
	return withPatientClient(cmd, func(ctx context.Context, c *client.Client, timeout time.Duration, args []string) error {
		if *reissue && invite == 0 {
			return errors.New("--reissue replaces codes, so it needs --invite\nNext: add --invite 14d, or give a site new credentials with \"logitx site rotate\"")
		}
		if f.Changed("region") {
			options.Region = region
		}
		run := siteImport{c: c, timeout: timeout, exchange: *exchange, dir: *dir, invite: invite, reissue: *reissue, out: cmd.OutOrStdout(), progress: cmd.ErrOrStderr()}
		enrolled, err := run.enrolled(ctx)
		if err != nil {
			return err
		}
		plan, err := sitelist.Read(args[0], enrolled, options)
		if err != nil {
			return err
		}
		if err := printPlan(run.out, plan); err != nil {
			return err
		}
		if *dryRun {
			cmd.Println("This was a dry run, and nothing was changed.")
			return nil
		}
		run.chooseFolder(plan)
		return run.carryOut(ctx, plan)
	})
}

// siteImport gives each of its steps the whole timeout, since a table can ask for hundreds.
type siteImport struct {
	c             *client.Client
	timeout       time.Duration
	exchange, dir string
	// invite is how long the codes last, or 0 if the sites get credentials.
	invite        lifetime
	reissue       bool
	out, progress io.Writer
}

func (s siteImport) path(name string) string {
	if s.invite > 0 {
		return filepath.Join(s.dir, name+".txt")
	}
	return filepath.Join(s.dir, name+".json")
}

func (s siteImport) enrolled(ctx context.Context) ([]wire.Site, error) {
	ctx, cancel := context.WithTimeout(ctx, s.timeout)
	defer cancel()
	return s.c.Sites(ctx, s.exchange)
}

func (s siteImport) amend(ctx context.Context, name string, a wire.Amendment) error {
	ctx, cancel := context.WithTimeout(ctx, s.timeout)
	defer cancel()
	return s.c.AmendSite(ctx, s.exchange, name, a)
}

func (s siteImport) enrol(ctx context.Context, list []wire.Enrolment) error {
	if len(list) == 0 {
		return nil
	}
	asking, cancel := context.WithTimeout(ctx, s.timeout)
	defer cancel()
	x, err := siteRole.prepareToAdd(asking, s.c, s.exchange, list)
	if err != nil {
		return err
	}
	// Each file is synced, which for a country takes minutes. The timeout is for the cluster, and does not cover that.
	show := console.Progress(s.progress)
	written, err := siteRole.keepAll(s.c, x, list, s.path, func(done int) error {
		show("writing credentials: %d of %d", done, len(list))
		return ctx.Err()
	})
	if err != nil {
		return err
	}
	return s.send(ctx, list, written)
}

// send enrols sites whose secrets have been saved. If it is refused, it removes the files that were written for them.
func (s siteImport) send(ctx context.Context, list []wire.Enrolment, written []string) error {
	if len(list) == 0 {
		return nil
	}
	show := console.Progress(s.progress)
	// The list enters the ledger in small pieces, between the receipts.
	const sitesPerTimeout = 4000
	enrolling, cancel := context.WithTimeout(ctx, s.timeout*time.Duration(1+len(list)/sitesPerTimeout))
	var showing sync.WaitGroup
	showing.Go(func() {
		pace.Every(enrolling, time.Second, func() { show("enrolling %s", words.Count(len(list), "site")) })
	})
	_, err := s.c.EnrolSites(enrolling, s.exchange, list)
	cancel()
	showing.Wait()
	if s.invite == 0 || !wire.IsRefusal(err, wire.Exists) { // else an earlier run may have enrolled some of them with these codes
		discardIfRefused(err, written...)
	}
	return err
}

// outOfDate names those of some enrolled sites whose files no longer have their tokens. To enrol a site again with its own token changes nothing.
func (s siteImport) outOfDate(ctx context.Context, list []wire.Enrolment) ([]string, error) {
	if err := s.enrol(ctx, list); !wire.IsRefusal(err, wire.Exists) {
		return nil, err
	}
	if len(list) == 1 {
		return []string{list[0].Name}, nil
	}
	first, err := s.outOfDate(ctx, list[:len(list)/2])
	if err != nil {
		return nil, err
	}
	second, err := s.outOfDate(ctx, list[len(list)/2:])
	return append(first, second...), err
}

func (s siteImport) carryOut(ctx context.Context, plan sitelist.Plan) error {
	for _, site := range plan.Sites {
		if site.Moves() {
			if err := s.amend(ctx, site.Name, wire.Amendment{Kind: site.Kind, Region: &site.Region}); err != nil {
				return fmt.Errorf("changing %s: %w", site.Name, err)
			}
		}
	}
	if s.invite > 0 {
		return s.inviteAll(ctx, plan)
	}
	var list, earlier []wire.Enrolment
	var elsewhere, revoked []string
	for _, site := range plan.Sites {
		_, missing := os.Stat(s.path(site.Name))
		switch {
		case site.Enrolled != nil && site.Enrolled.Revoked:
			revoked = append(revoked, site.Name)
		case site.Enrolled != nil && missing != nil:
			elsewhere = append(elsewhere, site.Name)
		case site.Enrolled != nil:
			earlier = append(earlier, site.Enrolment)
		default:
			list = append(list, site.Enrolment)
		}
	}
	replaced, err := s.outOfDate(ctx, earlier)
	if err != nil {
		return err
	}
	if err := s.enrol(ctx, list); err != nil {
		return err
	}
	sites := len(list) + len(earlier) - len(replaced)
	fmt.Fprintf(s.out, "%s enrolled in %s; %s credentials are in %s\n", words.CountAs(sites, "site is", "sites are"), s.exchange, words.Agreeing(sites, "its", "their"), s.dir)
	for _, name := range replaced {
		fmt.Fprintf(s.out, "%s is out of date: %s has another token by now, and keeps that.\n", s.path(name), name)
	}
	if len(elsewhere) > 0 {
		fmt.Fprintf(s.out, "%d more were enrolled earlier and keep their credentials, so they have no file there: %s\n", len(elsewhere), someOf(elsewhere))
	}
	return refuseRevoked(revoked)
}

func refuseRevoked(revoked []string) error {
	if len(revoked) > 0 {
		return fmt.Errorf("these were enrolled earlier and have been revoked: %s\n"+
			"Next: take them out of the file, or give each a new token with \"logitx site rotate\"", strings.Join(revoked, ", "))
	}
	return nil
}

func someOf(names []string) string {
	const shown = 10
	if len(names) <= shown {
		return strings.Join(names, ", ")
	}
	return strings.Join(names[:shown], ", ") + ", ..."
}

func printPlan(w io.Writer, plan sitelist.Plan) error {
	byRegion, all := map[string]map[string]int{}, map[string]int{}
	added, moved := 0, 0
	for _, site := range plan.Sites {
		if byRegion[site.Region] == nil {
			byRegion[site.Region] = map[string]int{}
		}
		byRegion[site.Region][site.Kind]++
		all[site.Kind]++
		if site.Enrolled == nil {
			added++
		} else if site.Moves() {
			moved++
		}
	}
	err := console.PrintTable(w, "REGION,HOSPITALS,CLINICS", slices.Sorted(maps.Keys(byRegion)), func(region string) []any {
		return []any{cmp.Or(region, "-"), byRegion[region][wire.Hospital], byRegion[region][wire.Clinic]}
	})
	for _, typed := range slices.Sorted(maps.Keys(plan.Respelled)) {
		fmt.Fprintf(w, "The region %q was taken for %q.\n", typed, plan.Respelled[typed])
	}
	fmt.Fprintf(w, "The table has %s and %s: %d new, %d to change, and %d enrolled as they are.\n",
		words.Count(all[wire.Hospital], "hospital"), words.Count(all[wire.Clinic], "clinic"), added, moved, len(plan.Sites)-added-moved)
	return err
}
