package overview

import (
	"cmp"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/lanternway/logitx/internal/wire"
)

const (
	usualPage   = 10
	largestPage = 1000
)

// A Query chooses a page of the sites.
type Query struct {
	filter        string
	exactFilter   string
	order         order
	descending    bool
	offset, limit int
}

// An order goes by a name or by a figure.
type order struct {
	name   func(*site) string
	figure func(*site) *float64
}

var orders = map[string]order{
	"name":             {name: func(s *site) string { return s.Name }},
	"kind":             {name: func(s *site) string { return s.Kind }},
	"region":           {name: func(s *site) string { return s.Region }},
	"state":            {figure: func(s *site) *float64 { return new(float64(s.urgency)) }},
	"ago_s":            {figure: func(s *site) *float64 { return s.AgoS }},
	"idle_s":           {figure: func(s *site) *float64 { return s.IdleS }},
	"validation_auroc": {figure: func(s *site) *float64 { return s.ValidationAUROC }},
	"disagreement":     {figure: func(s *site) *float64 { return s.Disagreement }},
	"quality_weight":   {figure: func(s *site) *float64 { return s.QualityWeight }},
	"shards":           {figure: func(s *site) *float64 { return new(float64(s.Shards)) }},
	"used_bytes":       {figure: func(s *site) *float64 { return new(float64(s.UsedBytes)) }},
	"model_age": {figure: func(s *site) *float64 {
		if !s.started() {
			return nil
		}
		return new(-float64(s.ModelGeneration))
	}},
	"refusals": {figure: func(s *site) *float64 {
		var total float64
		for _, n := range s.Refusals {
			total += float64(n)
		}
		return &total
	}},
}

// ParseQuery reads the parameters filter, sort, offset and limit.
func ParseQuery(params url.Values) (Query, error) {
	by, descending := strings.CutPrefix(cmp.Or(params.Get("sort"), "-state"), "-")
	order, known := orders[by]
	if !known {
		return Query{}, wire.Refuse(wire.Malformed, "sites cannot be sorted by %.40q; use one of %s", by, strings.Join(slices.Sorted(maps.Keys(orders)), ", "))
	}
	offset, err := strconv.ParseUint(cmp.Or(params.Get("offset"), "0"), 10, 31)
	if err != nil {
		return Query{}, wire.Refuse(wire.Malformed, "offset must be a decimal number below 2^31")
	}
	limit, err := strconv.ParseUint(cmp.Or(params.Get("limit"), strconv.Itoa(usualPage)), 10, 31)
	if err != nil || limit > largestPage {
		return Query{}, wire.Refuse(wire.Malformed, "limit must be a decimal number up to %d", largestPage)
	}
	return Query{filter: plain(params.Get("filter")), exactFilter: params.Get("filter"), order: order, descending: descending, offset: int(offset), limit: int(limit)}, nil
}

func (q Query) page(sites []*site) (matching int, page []wire.SiteOverview) {
	sites = q.sorted(q.filtered(sites))
	page = []wire.SiteOverview{}
	for _, s := range sites[min(q.offset, len(sites)):min(q.offset+q.limit, len(sites))] {
		page = append(page, s.SiteOverview)
	}
	return len(sites), page
}

// A filter that is the whole of a name, region, kind or state means only that, so that "site-1" does not also find "site-10".
func (q Query) filtered(sites []*site) []*site {
	if q.filter == "" {
		return sites
	}
	var linked, whole, partly []*site
	for _, s := range sites {
		if s.isLinkedBy(q.exactFilter, strings.TrimSpace) {
			linked = append(linked, s)
		} else if words := s.words(); slices.Contains(words, q.filter) || s.isLinkedBy(q.filter, plain) {
			whole = append(whole, s)
		} else if slices.ContainsFunc(words, func(word string) bool { return strings.Contains(word, q.filter) }) {
			partly = append(partly, s)
		}
	}
	if len(linked) > 0 {
		return linked
	}
	if len(whole) > 0 {
		return whole
	}
	return partly
}

// isLinkedBy is for the filters of the page's own links, which must find nothing else.
// Names may differ only in their capitals or hyphens, so their exact spelling is tried first.
func (s *site) isLinkedBy(filter string, spelt func(string) string) bool {
	if class, found := strings.CutPrefix(filter, "muted in "); found {
		return s.active() && slices.ContainsFunc(s.Mutes, func(m wire.Mute) bool { return spelt(m.Class) == spelt(class) })
	}
	if region, found := strings.CutPrefix(filter, "region:"); found {
		return spelt(region) == spelt(s.Region)
	}
	name, found := strings.CutPrefix(filter, "site:")
	return found && spelt(name) == spelt(s.Name)
}

// words are those that a site is found by, with some that people use and the page does not.
func (s *site) words() []string {
	words := []string{plain(s.Name), plain(s.Region), s.Kind, plain(string(s.State))}
	for _, problem := range s.Problems {
		words = append(words, plain(string(problem)))
	}
	if s.stale {
		words = append(words, "stale")
	}
	if s.silent && s.started() && s.active() {
		words = append(words, "silent", "offline")
	}
	if len(s.Mutes) > 0 {
		words = append(words, "muted")
	}
	return words
}

// plain makes "Clinic 17", "clinic-17" and "clinic_17" the same.
func plain(text string) string {
	separates := func(r rune) bool { return r == '-' || r == '_' || unicode.IsSpace(r) }
	return strings.Join(strings.FieldsFunc(strings.ToLower(text), separates), " ")
}

// Sites with no figure come last in both directions, and equal sites keep their order.
func (q Query) sorted(sites []*site) []*site {
	type key struct {
		name   string
		figure *float64
		place  int
	}
	keys := make([]key, len(sites))
	for i, s := range sites {
		if keys[i].place = i; q.order.name != nil {
			keys[i].name = q.order.name(s)
		} else {
			keys[i].figure = q.order.figure(s)
		}
	}
	sign := 1 - 2*oneIf(q.descending)
	slices.SortFunc(keys, func(a, b key) int {
		if a.figure != nil && b.figure != nil {
			return cmp.Or(sign*cmp.Compare(*a.figure, *b.figure), a.place-b.place)
		}
		return cmp.Or(oneIf(a.figure == nil)-oneIf(b.figure == nil), sign*compareNames(a.name, b.name), a.place-b.place)
	})
	inOrder := make([]*site, len(sites))
	for i, k := range keys {
		inOrder[i] = sites[k.place]
	}
	return inOrder
}

// compareNames puts "site-9" before "site-10".
func compareNames(a, b string) int {
	for a != "" && b != "" {
		digitsA, digitsB := leadingDigits(a), leadingDigits(b)
		if digitsA > 0 && digitsB > 0 && digitsA != digitsB {
			return digitsA - digitsB
		}
		if a[0] != b[0] {
			return cmp.Compare(a[0], b[0])
		}
		a, b = a[1:], b[1:]
	}
	return len(a) - len(b)
}

func leadingDigits(text string) (n int) {
	for n < len(text) && '0' <= text[n] && text[n] <= '9' {
		n++
	}
	return n
}
