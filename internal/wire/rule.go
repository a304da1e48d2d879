package wire

// Rule numbers the variants of the rule in docs/reference/consensus.md. Labels are worked out when they are read, so each version
// keeps the rule with which it was published, and every release carries out all of them.
type Rule uint8

// The rules.
const (
	// RuleOfLevel0 lets the unskilled voices take part unless three are skilled.
	RuleOfLevel0 Rule = iota
	// RuleUnaudited has most of them sit out beside a single skilled voice.
	RuleUnaudited
	// RuleAudited has all of them sit out then, and trims no clinic, since an audit protects every class.
	RuleAudited
	// RuleBeforeLevels is RuleOfLevel0 with no clinic trimmed. Only versions that were restored from such a release have it.
	RuleBeforeLevels

	// NewestRule is the highest that a receipt can have, and HighestRule the highest that a version can.
	NewestRule  = RuleAudited
	HighestRule = RuleBeforeLevels
)
