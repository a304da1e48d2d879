package wire

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// These bound the groupings of a validation set.
const (
	MaxGroupings      = 8
	MaxGroups         = 32
	MaxGroupNameBytes = 120
)

// NoGroup is in Grouping.Items for an item whose group is not known.
const NoGroup = 255

// A Grouping divides the items of a validation set into groups, such as by age. Like the labels, it is never given out.
type Grouping struct {
	Name   string   `json:"name"`
	Groups []string `json:"groups"`
	// Items has, for each item, the index of its group or NoGroup.
	Items []byte `json:"items"`
}

// CheckGroupings refuses groupings that do not fit a validation set of so many items.
func CheckGroupings(groupings []Grouping, items int) *Refusal {
	if len(groupings) > MaxGroupings {
		return Refuse(TooLarge, "the validation set has %d groupings; the limit is %d", len(groupings), MaxGroupings).With("limit", MaxGroupings)
	}
	var names []string
	for _, g := range groupings {
		names = append(names, g.Name)
		if len(g.Groups) == 0 || len(g.Groups) > MaxGroups {
			return Refuse(Malformed, "the grouping %.80q has %d groups; it needs 1 to %d", g.Name, len(g.Groups), MaxGroups)
		}
		if refusal := checkGroupNames(g.Groups); refusal != nil {
			return refusal
		}
		isStray := func(group byte) bool { return group != NoGroup && int(group) >= len(g.Groups) }
		if len(g.Items) != items || slices.ContainsFunc(g.Items, isStray) {
			return Refuse(Malformed, "the grouping %.80q needs the index of a group, or %d, for each of the %d validation items", g.Name, NoGroup, items)
		}
	}
	return checkGroupNames(names)
}

// IsGroupName says whether a group or a grouping may have a name.
func IsGroupName(name string) bool {
	return name != "" && len(name) <= MaxGroupNameBytes && utf8.ValidString(name) && !strings.ContainsFunc(name, unicode.IsControl)
}

func checkGroupNames(names []string) *Refusal {
	for i, name := range names {
		if !IsGroupName(name) || slices.Contains(names[:i], name) {
			return Refuse(Malformed, "%.80q cannot name a group or a grouping: a name is used once, and has 1 to %d bytes and no control character", name, MaxGroupNameBytes)
		}
	}
	return nil
}

// GroupingQuality is how good the consensus is in each group of one Grouping.
type GroupingQuality struct {
	By     string         `json:"by"`
	Groups []GroupQuality `json:"groups"`
	// UngroupedItems counts the validation items whose group is not known.
	UngroupedItems uint32 `json:"ungrouped_items"`
}

// GroupQuality is how good the consensus is on the validation items of one group.
type GroupQuality struct {
	Name  string `json:"name"`
	Items uint32 `json:"items"`
	// ValidationAUROC is the mean over the classes that have one.
	ValidationAUROC *float64            `json:"validation_auroc"`
	Classes         []GroupClassQuality `json:"classes"`
}

// GroupClassQuality is that of one group in one class.
type GroupClassQuality struct {
	Class     string `json:"class"`
	Positives uint32 `json:"positives"`
	Negatives uint32 `json:"negatives"`
	// ValidationAUROC is nil without a consensus, or without cases of both kinds. So is its 95% interval.
	ValidationAUROC *float64    `json:"validation_auroc"`
	Interval        *[2]float64 `json:"interval"`
	// OthersAUROC is the mean of the other groups, weighted by their cases. It is nil if the cases are too few to compare.
	OthersAUROC *float64 `json:"others_auroc"`
	// Behind says that the group is below the others by more than chance explains.
	Behind bool `json:"behind"`
}

// RegionContributor is the Kind of a LeftOut of all the sites of a region.
const RegionContributor = "region"

// A LeftOut is what the consensus would lose on the validation set without a hospital, or without a region.
type LeftOut struct {
	// Kind is Hospital or RegionContributor. The clinics that have no region count as one, whose Name is empty.
	Kind string `json:"kind"`
	Name string `json:"name"`
	// Sites counts those whose predictions were left out.
	Sites uint32 `json:"sites"`
	// AUROCLoss is the mean of ClassAUROCLosses. It is negative if the consensus would be better.
	AUROCLoss *float64 `json:"auroc_loss"`
	// ClassAUROCLosses is in the order of the classes, with nil for one that has no AUROC, or would have none.
	ClassAUROCLosses []*float64 `json:"class_auroc_losses"`
	// LostClasses would have no consensus at all.
	LostClasses []string `json:"lost_classes"`
}

// Contributions is one page of them: the hospitals by name, and then the regions.
type Contributions struct {
	Contributions []LeftOut `json:"contributions"`
	// Next, unless it is empty, is what to send as "after" for the next page.
	Next string `json:"next,omitempty"`
}
