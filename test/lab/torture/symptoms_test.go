package torture

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/logitx/test/lab/bench"
	"github.com/lanternway/logitx/test/lab/check"
)

const (
	gapLimit = 3 * time.Second
	// asKnown begins the report of a violation that an open bug explains.
	asKnown = "within the known bug's ceiling"
)

// A symptom says whether an open bug explains one of an outcome's violations.
type symptom func(Outcome, check.Violation) bool

func noSymptom(Outcome, check.Violation) bool { return false }

func gapUpTo(ceiling time.Duration) symptom { return gapFromSite(1, ceiling) }

// gapFromSite is a late receipt at a site of the workload's last group, which begins with the given number.
func gapFromSite(first int, ceiling time.Duration) symptom {
	return func(o Outcome, v check.Violation) bool {
		site, _ := strconv.Atoi(strings.TrimPrefix(o.LongestGapSite, "site-"))
		return v.Rule == "gap" && site >= first && float64(o.LongestGapS) <= ceiling.Seconds()
	}
}

// refusalUpTo is a late refusal by a node that is cut off.
func refusalUpTo(ceiling time.Duration) symptom {
	return func(o Outcome, v check.Violation) bool {
		return v.Rule == "cut-off-does-not-hang" && float64(o.LongestHangS) <= ceiling.Seconds()
	}
}

// labelsWithinGrace is a challenge that had its receipts in time, and all its labels at most labelsGrace too late.
func labelsWithinGrace(_ Outcome, v check.Violation) bool {
	return v.Rule == "survives" && strings.HasSuffix(v.Evidence, lateLabels)
}

// fewReceiptsOnFullDisks is receipts that resume, but stop again after half or more of the hundred that are wanted.
func fewReceiptsOnFullDisks(_ Outcome, v check.Violation) bool {
	var receipts int
	_, err := fmt.Sscanf(v.Evidence, resumeOnFullDisks+": %d receipts were issued", &receipts)
	return v.Rule == "resumes" && err == nil && receipts >= 50
}

// judgeOutcome reports each violation by itself, so that one that is known cannot cover for another.
func judgeOutcome(t *testing.T, o Outcome, known symptom) {
	t.Logf("the longest gap was %.2f s, at %s", o.LongestGapS, o.LongestGapSite)
	for _, v := range o.Violations {
		if known(o, v) {
			t.Errorf("%s: %v", asKnown, v)
		} else {
			t.Error(v)
		}
	}
}

func limitWait(t *testing.T, what string, tookS bench.Figure, limit time.Duration) {
	t.Logf("%s was %.2f s", what, tookS)
	if !(float64(tookS) <= limit.Seconds()) {
		t.Errorf("%s is over %v", what, limit)
	}
}

func TestASymptomExplainsNothingElse(t *testing.T) {
	symptoms := map[string]symptom{
		"gap":       gapUpTo(6 * time.Second),
		"satellite": gapFromSite(67, 8*time.Second),
		"refusal":   refusalUpTo(9 * time.Second),
		"labels":    labelsWithinGrace,
		"full":      fewReceiptsOnFullDisks,
	}
	for _, c := range []struct {
		rule, evidence, site string
		waitS                bench.Figure
		explainedBy          string
	}{
		{rule: "gap", site: "site-66", waitS: 4, explainedBy: "gap"},
		{rule: "gap", site: "site-66", waitS: 7},
		{rule: "gap", site: "site-67", waitS: 7, explainedBy: "satellite"},
		{rule: "gap", site: "site-67", waitS: 62},
		{rule: "cut-off-does-not-hang", waitS: 6, explainedBy: "refusal"},
		{rule: "cut-off-does-not-hang", waitS: 10},
		{rule: "cut-off-refuses"},
		{rule: "survives", evidence: "in 22.0s " + lateLabels, explainedBy: "labels"},
		{rule: "survives", evidence: "no node gave the labels of shard 7"},
		{rule: "survives", evidence: "no node gave a receipt for shard 7"},
		{rule: "resumes", evidence: resumeOnFullDisks + ": 91 receipts were issued: too late", explainedBy: "full"},
		{rule: "resumes", evidence: resumeOnFullDisks + ": 0 receipts were issued: too late"},
		{rule: "resumes", evidence: "the healed cluster goes on: no node gave a receipt"},
		{rule: "payloads-kept"},
		{rule: "receipt-kept"},
	} {
		o := Outcome{LongestGapS: c.waitS, LongestGapSite: c.site, LongestHangS: c.waitS}
		for name, explains := range symptoms {
			if got := explains(o, check.Violation{Rule: c.rule, Evidence: c.evidence}); got != (name == c.explainedBy) {
				t.Errorf("%+v: the symptom %s gives %v", c, name, got)
			}
		}
	}
}
