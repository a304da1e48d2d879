package history

import (
	"slices"

	"github.com/lanternway/logitx/internal/wire"
)

// Outcome is how a call ended, in one byte: Unknown, OK, or Refused with a reason.
type Outcome uint8

// The outcomes that are not refusals.
const (
	// Unknown is a call with no answer: it may or may not have had its effect, and may yet.
	Unknown Outcome = iota
	OK
)

// outcomes names each Outcome. The refusals from firstRetryable to lastRetryable decide nothing.
// A position is a code in recorded files, so a new reason goes at the end.
var outcomes = []wire.Reason{
	"unknown", "ok",
	wire.Stale, wire.Superseded, wire.Conflict, wire.Withdrawn, wire.TooOld,
	wire.WrongShape, wire.UnknownShard, wire.Malformed, wire.TooLarge, wire.UnknownFormat,
	wire.UnknownExchange, wire.NoVersion, wire.NotFound, wire.Exists, wire.BadToken, wire.Forbidden, wire.WrongValidationSet,
	wire.FutureGeneration, wire.NotReceived, wire.BadChecksum, wire.CutStream,
	wire.Overloaded, wire.NoQuorum, wire.CatchingUp, wire.DiskFull, wire.Unavailable, wire.OverQuota,
	wire.FixedModel, wire.Leap,
}

var firstRetryable, lastRetryable = Refused(wire.FutureGeneration), Refused(wire.OverQuota)

// Refused is the outcome for a reason; Unknown for one that docs/reference/api.md does not list.
func Refused(reason wire.Reason) Outcome { return Outcome(max(0, slices.Index(outcomes, reason))) }

// Reason is that of a refusal; otherwise "unknown" or "ok".
func (o Outcome) Reason() wire.Reason { return outcomes[o] }

func (o Outcome) String() string { return string(outcomes[o]) }

// Final is true for a refusal after which sending the same again is pointless.
func (o Outcome) Final() bool { return o.Decided() && !o.Reason().SetsAside() }

// Decided is true for a refusal that is final, or holds until somebody changes something. No load ever makes such
// a change, so the checker holds both kinds to the same rules.
func (o Outcome) Decided() bool { return o > OK && (o < firstRetryable || o > lastRetryable) }

// End is what a receipt's status says of it.
type End uint8

// The ends.
const (
	Live End = iota
	Replaced
	Expired
	Withdrawn
	Lost
)

var ends = []string{"live", "replaced", "expired", "withdrawn", "lost"}

func (e End) String() string { return ends[e] }
