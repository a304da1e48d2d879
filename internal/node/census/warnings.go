package census

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/lanternway/logitx/internal/wire"
)

// namedClasses is how many classes one sentence names.
const namedClasses = 5

// warnings puts a shortage into words, the most serious first. An exchange that has had no upload has nothing to protect yet.
func warnings(s *wire.Shortage, thin []thinClass, mutedHospitals []string, shards uint32) []string {
	sentences := []string{}
	if s.Empty == shards {
		return sentences
	}
	add := func(format string, args ...any) { sentences = append(sentences, fmt.Sprintf(format, args...)) }
	if s.FewVoices > 0 {
		add("On %d of %d shards there are fewer than three voices, so a site that is wrong cannot be outvoted there. "+
			"More hospitals need to run them or, in a network of clinics, more regions.", s.FewVoices, shards)
	}
	if classes := nameClasses(s, func(c wire.ClassShortage) uint32 { return c.FewVoices }); classes != "" {
		add("Too many sites abstain from %s: fewer than three voices are left, so a site that is wrong cannot be outvoted there.", classes)
	}
	if classes := nameThinClasses(s, thin); classes != "" {
		add("Fewer than three voices have shown that they know %s. They cannot be outvoted, so one site can ruin those labels unless an audit protects the class. "+
			"The AUROC would not show that, since it comes from validation predictions and not from uploads.", classes)
	}
	if s.Empty > 0 {
		add("On %d of %d shards there is no upload, and so there are no labels.", s.Empty, shards)
	}
	if s.FewHospitals > 0 {
		advice := "Check that every hospital is uploading, and ask them to run more shards."
		if len(mutedHospitals) > 0 {
			advice = fmt.Sprintf("These are muted in every class, and so have no vote: %s.", firstFew(mutedHospitals))
		}
		add("On %d of %d shards there %s, which gives a single site more sway. %s", s.FewHospitals, shards, fewerThan(s.HospitalGoal), advice)
	}
	if classes := nameClasses(s, func(c wire.ClassShortage) uint32 { return c.FewHospitals }); classes != "" {
		add("Too few hospitals vote on %s, because the others are muted, abstain or lack the skill. That gives a single site more sway.", classes)
	}
	return sentences
}

func fewerThan(hospitals uint32) string {
	if hospitals == 1 {
		return "is no hospital"
	}
	return fmt.Sprintf("are fewer than %d hospitals", hospitals)
}

// nameClasses lists the classes that are short on some shards, the worst first, as in "hernia (12 shards), mass (1 shard)".
func nameClasses(s *wire.Shortage, shortShards func(wire.ClassShortage) uint32) string {
	worstFirst := slices.Clone(s.Classes)
	slices.SortStableFunc(worstFirst, func(a, b wire.ClassShortage) int { return cmp.Compare(shortShards(b), shortShards(a)) })
	var names []string
	for _, class := range worstFirst {
		switch n := shortShards(class); {
		case n == 1:
			names = append(names, class.Class+" (1 shard)")
		case n > 1:
			names = append(names, fmt.Sprintf("%s (%d shards)", class.Class, n))
		}
	}
	return firstFew(names)
}

// nameThinClasses lists the classes that too few voices know, as in "hernia (known to general on the first of 12 shards)".
func nameThinClasses(s *wire.Shortage, thin []thinClass) string {
	var names []string
	for class, t := range thin {
		name, who := s.Classes[class].Class, firstFew(t.knownBy)
		switch {
		case t.shards == 1:
			names = append(names, fmt.Sprintf("%s (known to %s on 1 shard)", name, who))
		case t.shards > 1:
			names = append(names, fmt.Sprintf("%s (known to %s on the first of %d shards)", name, who, t.shards))
		}
	}
	return firstFew(names)
}

func firstFew(names []string) string {
	if len(names) > namedClasses {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:namedClasses], ", "), len(names)-namedClasses)
	}
	return strings.Join(names, ", ")
}
