// Package sitelist reads an operator's table of sites, and compares it with the sites that are enrolled.
// Kinds and regions decide the vote, so it guesses neither.
package sitelist

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/lanternway/logitx/internal/cli/sheet"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// The first of each is the proper heading.
var (
	nameHeadings   = []string{"name", "site", "site name", "facility", "facility name"}
	kindHeadings   = []string{"kind", "type", "site kind", "site type", "facility type"}
	regionHeadings = []string{"region", "district", "province", "county"}
)

// noValue matches what a program or a person puts where there is no value. Nan is a province, and NaN is not.
// In every language, a spreadsheet's errors are "#" and capitals.
var noValue = regexp.MustCompile(`^(\\N|#[¡¿]?\p{Lu}[\p{Lu}/._0]+[!?]?|[\pP\pZ<]*(NA|na|NaN|nan|(?i:n[\pP\pZ]+[ad]|null|nil|none|unknown|blank|empty|missing|undefined))[\pP\pZ>]*)$`)

// Options say what the table leaves open.
type Options struct {
	// Kind, unless it is empty, and Region, unless it is nil, stand for empty cells and missing columns.
	Kind   string
	Region *string
	// Update allows the table to give an enrolled site another kind or region.
	Update bool
}

// Plan is what a table asks for.
type Plan struct {
	Sites []Site
	// Respelled has the spelling that was taken for each other spelling of a region.
	Respelled map[string]string
}

// Site is one row of the table.
type Site struct {
	wire.Enrolment
	// Enrolled is nil for a new site.
	Enrolled *wire.Site
	line     int
}

// Moves is true of an enrolled site to which the table gives another kind or region.
func (s Site) Moves() bool {
	return s.Enrolled != nil && (s.Enrolled.Kind != s.Kind || s.Enrolled.Region != s.Region)
}

// Kind gives the kind that a person means by a word.
func Kind(typed string) (string, error) {
	if kind := strings.TrimSuffix(sheet.Fold(typed), "s"); kind == wire.Clinic || kind == wire.Hospital {
		return kind, nil
	}
	return "", fmt.Errorf("kind %.40q is neither clinic nor hospital", typed)
}

type reader struct {
	*sheet.Table
	Options
	name, kind, region int
	regions            Regions
	enrolledRegions    map[string]bool
	plan               Plan
}

// Read gives the plan, or an error that lists every fault of the table.
func Read(path string, enrolled []wire.Site, options Options) (Plan, error) {
	if options.Kind != "" {
		if _, err := Kind(options.Kind); err != nil {
			return Plan{}, fmt.Errorf("--%w", err)
		}
	}
	table, err := sheet.Open(path, nameHeadings...)
	if err != nil {
		return Plan{}, err
	}
	r := reader{Table: table, Options: options, regions: RegionsOf(enrolled), plan: Plan{Respelled: map[string]string{}}}
	r.findColumns()
	if len(table.Rows) == 0 {
		table.Fault(0, "it lists no sites")
	}
	byName := map[string]*wire.Site{}
	r.enrolledRegions = map[string]bool{}
	for i, site := range enrolled {
		byName[site.Name] = &enrolled[i]
		if site.Region != "" {
			r.enrolledRegions[site.Region] = true
		}
	}
	total := len(enrolled)
	for _, row := range table.Rows {
		site := Site{Enrolment: wire.Enrolment{Name: r.nameOf(row)}, line: row.Line}
		site.Enrolled = byName[site.Name]
		if site.Enrolled == nil {
			total++
		}
		if total > exchange.MaxSites {
			return Plan{}, fmt.Errorf("%s would take the exchange past its limit of %d sites\nNext: divide the sites among several exchanges", path, exchange.MaxSites)
		}
		site.Kind, site.Region = r.kindOf(row, site.Enrolled), r.regionOf(row, site.Enrolled)
		r.plan.Sites = append(r.plan.Sites, site)
	}
	r.checkClinicsHaveRegions()
	r.compare(enrolled)
	return r.plan, table.Err()
}

// findColumns allows a column to be missing only if no other could be it under a heading that is not known here.
// An enrolled site then keeps what it has.
func (r *reader) findColumns() {
	r.name = r.Column(nameHeadings[0], nameHeadings[1:]...)
	r.kind = r.Column(kindHeadings[0], kindHeadings[1:]...)
	r.region = r.Column(regionHeadings[0], regionHeadings[1:]...)
	var unused []string
	for column, heading := range r.Headings {
		if column != r.name && column != r.kind && column != r.region {
			unused = append(unused, heading)
		}
	}
	if r.kind < 0 && r.Kind == "" && len(unused) > 0 {
		r.Fault(0, `no column is headed "kind"; give that heading to one of %q, or pass --kind clinic if all the sites are clinics`, unused)
		r.Kind = wire.Clinic // which spares a fault in every row
	}
	if r.region < 0 && r.Region == nil && len(unused) > 0 {
		r.Fault(0, `no column is headed "region"; give that heading to one of %q, or pass --region '' if each clinic is a region of its own`, unused)
	}
}

func (r *reader) nameOf(row sheet.Row) string {
	name := row.Cell(r.name)
	if slices.Contains([]string{"total", "totals", "subtotal", "grandtotal", "sum"}, sheet.Fold(name)) {
		r.Fault(row.Line, "%q is a sum and not a site; delete the row", name)
	} else if refusal := wire.CheckName("site", name); refusal != nil {
		r.Fault(row.Line, "%s", refusal.Detail)
	}
	return name
}

func (r *reader) kindOf(row sheet.Row, enrolled *wire.Site) string {
	if r.kind < 0 && r.Kind == "" && enrolled != nil {
		return enrolled.Kind
	}
	typed := cmp.Or(row.Cell(r.kind), r.Kind)
	kind, err := Kind(typed)
	if typed == "" { // merged cells are saved as one value above empty ones
		r.Fault(row.Line, "%.80s has no kind; write clinic or hospital under the heading \"kind\", or pass --kind for the sites that have none", row.Cell(r.name))
	} else if err != nil {
		r.Fault(row.Line, "%v", err)
	}
	return kind
}

func (r *reader) regionOf(row sheet.Row, enrolled *wire.Site) string {
	if r.region < 0 && r.Region == nil && enrolled != nil {
		return enrolled.Region
	}
	typed := r.Text(row, r.region)
	meant := typed
	if sheet.Fold(typed) == "" || noValue.MatchString(typed) && !r.enrolledRegions[typed] {
		meant = ""
		if r.Region != nil {
			meant = *r.Region
		}
	}
	typed = cmp.Or(typed, meant)
	region := r.regions.Spell(meant)
	if region != norm.NFC.String(typed) {
		r.plan.Respelled[typed] = region
	}
	if len(region) > wire.MaxRegionBytes {
		r.Fault(row.Line, "a region has at most %d bytes", wire.MaxRegionBytes)
	}
	return region
}

// checkClinicsHaveRegions refuses a gap, which would give that clinic a voice of its own, unless neither the table nor the exchange has regions.
func (r *reader) checkClinicsHaveRegions() {
	if r.Region != nil || r.region < 0 && len(r.enrolledRegions) == 0 {
		return
	}
	for _, site := range r.plan.Sites {
		if site.Kind == wire.Clinic && site.Region == "" && (r.region >= 0 || site.Enrolled == nil) {
			r.Fault(site.line, "clinic %.80s has no region; write one, or pass --region '' if it is a region of its own", site.Name)
		}
	}
}

// compare ignores the case of names, as people and some file systems do.
func (r *reader) compare(enrolled []wire.Site) {
	alike := map[string]string{}
	for _, site := range enrolled {
		alike[strings.ToLower(site.Name)] = site.Name
	}
	lines := map[string]int{}
	for i := range r.plan.Sites {
		site, key := &r.plan.Sites[i], strings.ToLower(r.plan.Sites[i].Name)
		switch {
		case site.Name == "": // it has a fault already
		case lines[key] > 0:
			r.Fault(site.line, "%.80s is also on line %d", site.Name, lines[key])
		case site.Enrolled == nil && alike[key] != "":
			r.Fault(site.line, "%s differs only in case from the enrolled site %s", site.Name, alike[key])
		case site.Kind != "" && site.Moves() && !r.Update:
			r.Fault(site.line, "%s is enrolled as a %s in region %q; pass --update to make it a %s in region %q",
				site.Name, site.Enrolled.Kind, site.Enrolled.Region, site.Kind, site.Region)
		}
		lines[key] = cmp.Or(lines[key], site.line)
	}
}
