package main

import (
	"cmp"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/cli/console"
	"github.com/lanternway/logitx/internal/wire"
)

func siteImportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "import SITES.csv --exchange X --out-dir DIR", Args: console.Arguments(1),
		Short: "Enrol many sites, all or none, and write DIR/NAME.json for each",
		Long: `Enrol many sites, all or none, and write DIR/NAME.json for each.

The first row names the columns: name, and optionally kind (clinic or hospital) and region. Other columns
are ignored. It is safe to repeat with the same DIR, also after adding rows. A site's kind and region cannot be
changed, so a row that asks for others is refused. A site that has been revoked stays so, and the command then says that and fails.`,
	}
	exchange, dir := exchangeFlag(cmd), requiredFlag(cmd, "out-dir", "the `DIR` for the credentials files")
	return withClient(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		text, err := os.ReadFile(args[0])
		if err != nil {
			return err
		}
		sites, err := parseSites(string(text))
		if err != nil {
			return fmt.Errorf("%s: %w", args[0], err)
		}
		path := func(name string) string { return filepath.Join(*dir, name+".json") }
		if err := siteRole.add(ctx, c, *exchange, sites, path); err != nil {
			return err
		}
		enrolled, err := c.Sites(ctx, *exchange)
		if err != nil {
			return err
		}
		var revoked []string
		for _, site := range enrolled {
			if site.Revoked && slices.ContainsFunc(sites, func(e wire.Enrolment) bool { return e.Name == site.Name }) {
				revoked = append(revoked, site.Name)
			}
		}
		if len(revoked) > 0 {
			return fmt.Errorf("%d sites are enrolled, with their credentials in %s, but these were enrolled earlier and have been revoked: %s\n"+
				"Next: take them out of the file, or give each a new token with \"logitx site rotate\"", len(sites)-len(revoked), *dir, strings.Join(revoked, ", "))
		}
		cmd.Printf("%d sites are enrolled in %s; their credentials are in %s\n", len(sites), *exchange, *dir)
		return nil
	})
}

func parseSites(text string) ([]wire.Enrolment, error) {
	// Spreadsheets add a byte-order mark, and in many countries separate with semicolons.
	r := csv.NewReader(strings.NewReader(strings.TrimPrefix(text, "\ufeff")))
	if first, _, _ := strings.Cut(text, "\n"); strings.Count(first, ";") > strings.Count(first, ",") {
		r.Comma = ';'
	}
	columns, _ := r.Read() // a row that cannot be read has no name column either
	for i, column := range columns {
		columns[i] = strings.ToLower(strings.TrimSpace(column))
	}
	if !slices.Contains(columns, "name") {
		return nil, errors.New(`the first row must name the columns, such as "name,kind,region"`)
	}
	var sites []wire.Enrolment
	lines := map[string]int{}
	for {
		row, err := r.Read()
		if err == io.EOF && len(sites) == 0 {
			return nil, errors.New("it lists no sites")
		} else if err == io.EOF {
			return sites, nil
		} else if err != nil {
			return nil, err
		}
		cell := func(column string) string {
			if i := slices.Index(columns, column); i >= 0 {
				return strings.TrimSpace(row[i])
			}
			return ""
		}
		line, _ := r.FieldPos(0)
		e := wire.Enrolment{Name: cell("name"), Kind: cmp.Or(strings.ToLower(cell("kind")), wire.Clinic), Region: cell("region")}
		if refusal := wire.CheckName("site", e.Name); refusal != nil {
			return nil, fmt.Errorf("line %d: %s", line, refusal.Detail)
		}
		if e.Kind != wire.Clinic && e.Kind != wire.Hospital {
			return nil, fmt.Errorf("line %d: kind %q is neither clinic nor hospital", line, e.Kind)
		}
		if earlier := lines[e.Name]; earlier > 0 {
			return nil, fmt.Errorf("line %d: %s is also on line %d", line, e.Name, earlier)
		}
		sites, lines[e.Name] = append(sites, e), line
	}
}
