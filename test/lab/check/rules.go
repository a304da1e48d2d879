package check

import (
	"fmt"

	"github.com/lanternway/logitx/test/lab/history"
)

// Violation is a broken promise, and what shows it.
type Violation struct {
	// Promise is "P1" to "P4"; "API" for an answer that docs/reference/api.md rules out, "record" for a record that cannot be judged.
	Promise  string `json:"promise"`
	Rule     string `json:"rule"`
	Evidence string `json:"evidence"`
}

func (v Violation) String() string { return fmt.Sprintf("%s %s: %s", v.Promise, v.Rule, v.Evidence) }

type rule struct{ promise, name string }

// The rules; test/lab/check/README.md explains each.
var (
	ruleSameReceipt   = rule{"P1", "same-receipt"}
	ruleUniqueReceipt = rule{"P1", "unique-receipt"}
	ruleCountedOnce   = rule{"P1", "counted-once"}
	ruleReceiptKept   = rule{"P1", "receipt-kept"}
	ruleSurvives      = rule{"P1", "survives-a-minority"}
	ruleDigest        = rule{"P1", "digest"}
	ruleOneContent    = rule{"P1", "one-content"}
	ruleOnlySent      = rule{"P1", "only-what-was-sent"}
	ruleRefusedCounts = rule{"P1", "refused-never-counts"}
	ruleTooOld        = rule{"P1", "too-old-past-horizon"}

	ruleMonotonic       = rule{"P2", "versions-only-increase"}
	ruleOneMeaning      = rule{"P2", "one-number-one-version"}
	ruleExactList       = rule{"P2", "exact-list"}
	ruleOneVoice        = rule{"P2", "one-voice"}
	ruleRevisionOrder   = rule{"P2", "revision-order"}
	ruleWithinBound     = rule{"P2", "within-bound"}
	ruleWeights         = rule{"P2", "weights"}
	ruleMutes           = rule{"P2", "mutes"}
	rulePools           = rule{"P2", "pools"}
	ruleCalibration     = rule{"P2", "calibration"}
	ruleOneCalibration  = rule{"P2", "one-id-one-calibration"}
	ruleCalibrationKept = rule{"P2", "calibrations-kept"}
	ruleLabels          = rule{"P2", "labels"}
	ruleEarlier         = rule{"P2", "earlier-versions-kept"}

	ruleStaleAccepted  = rule{"P3", "stale-refused"}
	ruleFutureAccepted = rule{"P3", "future-not-accepted"}
	ruleJustified      = rule{"P3", "refusal-justified"}
	ruleQuota          = rule{"P3", "quota-justified"}
	ruleGenerationFell = rule{"P3", "generation-never-falls"}
	ruleGenerationPace = rule{"P3", "generation-pace"}
	ruleNeverDropped   = rule{"P3", "never-dropped"}
	ruleNeverReturns   = rule{"P3", "never-returns"}
	ruleExpires        = rule{"P3", "expires"}
	ruleWithdrawn      = rule{"P3", "withdrawn"}
	ruleReceiptStatus  = rule{"P3", "fate"}

	ruleCutOffRefuses = rule{"P4", "cut-off-refuses"}
	ruleCutOffHangs   = rule{"P4", "cut-off-does-not-hang"}
	ruleNeedsMajority = rule{"P4", "needs-sound-majority"}

	ruleScores  = rule{"API", "scores"}
	ruleGarbled = rule{"API", "garbled-answer"}
	ruleRecord  = rule{"record", "incomplete"}
)

// keptPerRule bounds the evidence: one lost disk can break a rule a million times.
const keptPerRule = 10

// findings collects a part of a Result.
type findings struct {
	Result
	prefix string
	// These are a shard's part in the rule on quotas.
	costs         []cost
	quotaRefusals []quotaRefusal
}

func (f *findings) violate(r rule, format string, args ...any) {
	if f.Broken == nil {
		f.Broken = map[string]int{}
	}
	if f.Broken[r.name]++; f.Broken[r.name] <= keptPerRule {
		f.Violations = append(f.Violations, Violation{r.promise, r.name, f.prefix + fmt.Sprintf(format, args...)})
	}
}

func (f *findings) add(part *findings) {
	if f.Broken == nil && part.Broken != nil {
		f.Broken = map[string]int{}
	}
	taken := map[string]int{}
	for _, v := range part.Violations {
		if taken[v.Rule]++; f.Broken[v.Rule]+taken[v.Rule] <= keptPerRule {
			f.Violations = append(f.Violations, v)
		}
	}
	for name, n := range part.Broken {
		f.Broken[name] += n
	}
	f.VersionsChecked += part.VersionsChecked
	f.VersionsUnchecked += part.VersionsUnchecked
	f.CalibrationsChecked += part.CalibrationsChecked
	f.Receipts += part.Receipts
	f.LongestHang = max(f.LongestHang, part.LongestHang)
	f.Missed = append(f.Missed, part.Missed...)
}

// when prints a call as evidence.
type when history.Call

func (c when) String() string {
	return fmt.Sprintf("[node %d, %.6fs to %.6fs]", c.Node, c.Sent.Seconds(), c.Done.Seconds())
}
