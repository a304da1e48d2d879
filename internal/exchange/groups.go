package exchange

import (
	"fmt"
	"reflect"
	"strings"

	"github.com/lanternway/logitx/internal/wire"
)

// The groups of a validation set are for the operator's reports alone. No score, weight or mark depends on them,
// so they may be given or corrected at any time, by giving the same set again.

// maxGroupedValues bounds the items of all groupings together, since they share a row with the labels.
const maxGroupedValues = maxValues / 2

func (s *State) checkGroups(set *wire.ValidationSet, classes int) *wire.Refusal {
	groups, items := set.Groups, len(set.Labels)/classes
	if len(groups) == 0 {
		return nil
	}
	if refusal := s.CheckLevel(&AdminOp{Validation: set}); refusal != nil {
		return refusal
	}
	if items == 0 {
		return wire.Refuse(wire.Malformed, "groups need validation labels")
	}
	if len(groups)*items > maxGroupedValues {
		return wire.Refuse(wire.TooLarge, "%d groupings of %d items are too many; the limit is %d items in all", len(groups), items, maxGroupedValues).With("limit", maxGroupedValues)
	}
	return wire.CheckGroupings(groups, items)
}

// regroup replaces the groups of the present set, and returns words for the audit log.
// To give none changes nothing, so that a command from before they were added can still be repeated.
func (e *Exchange) regroup(groups []wire.Grouping) string {
	set := *e.TestedValidation()
	if len(groups) == 0 || reflect.DeepEqual(groups, set.Groups) {
		return ""
	}
	set.Groups = groups
	e.saveValidation(&set)
	var names []string
	for _, g := range groups {
		names = append(names, fmt.Sprintf("%q", g.Name))
	}
	return fmt.Sprintf("grouped the validation set %s by %s", set.Name, strings.Join(names, ", "))
}
