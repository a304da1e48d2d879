package wire

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"
)

// Reason is the stable name of a refusal.
type Reason string

// The reasons; docs/reference/api.md explains each.
const (
	Stale            Reason = "stale"
	Superseded       Reason = "superseded"
	Conflict         Reason = "conflict"
	Withdrawn        Reason = "withdrawn"
	TooOld           Reason = "too_old"
	FutureGeneration Reason = "future_generation"
	NotReceived      Reason = "not_received"
	WrongShape       Reason = "wrong_shape"
	UnknownShard     Reason = "unknown_shard"
	Malformed        Reason = "malformed"
	TooLarge         Reason = "too_large"
	UnknownFormat    Reason = "unknown_format"
	BadChecksum      Reason = "bad_checksum"
	CutStream        Reason = "cut_stream"
	UnknownExchange  Reason = "unknown_exchange"
	NoVersion        Reason = "no_version"
	NotFound         Reason = "not_found"
	Exists           Reason = "exists"
	Unsafe           Reason = "unsafe"
	BadToken         Reason = "bad_token"
	Forbidden        Reason = "forbidden"
	Overloaded       Reason = "overloaded"
	OverQuota        Reason = "over_quota"
	NoQuorum         Reason = "no_quorum"
	CatchingUp       Reason = "catching_up"
	DiskFull         Reason = "disk_full"
	Unavailable      Reason = "unavailable"

	WrongValidationSet Reason = "wrong_validation_set"
	WrongExchange      Reason = "wrong_exchange"
	FixedModel         Reason = "fixed_model"
	Leap               Reason = "leap"
	Overtaken          Reason = "overtaken"
	NeedsUpgrade       Reason = "needs_upgrade"
)

const tryElsewhere = "send the same request to another node"

// asideWait is long, because what it waits for takes a person.
const asideWait = time.Minute

var reasons = map[Reason]struct {
	status int
	wait   time.Duration // zero for a final refusal
	next   string
}{
	Stale:            {409, 0, "train on the current consensus, then submit a new model"},
	Superseded:       {409, 0, "drop this upload: the later revision stands"},
	Conflict:         {409, 0, "use a new revision for new content"},
	Withdrawn:        {403, asideWait, "ask the operator why the site was withdrawn"},
	TooOld:           {410, 0, "rely on your own record, or ask about something newer"},
	FutureGeneration: {409, time.Second, "check the model's generation, then send it again"},
	NotReceived:      {404, time.Millisecond, "send the upload"},
	WrongShape:       {400, 0, "send one value for each class and item of the exchange"},
	UnknownShard:     {404, 0, "use a shard of this exchange; they are numbered from 0"},
	Malformed:        {400, 0, "correct the request; the API is described in docs/openapi.yaml"},
	TooLarge:         {413, 0, "send less at a time"},
	UnknownFormat:    {400, 0, "use a client and a cluster of the same release"},
	BadChecksum:      {400, time.Millisecond, "send it again"},
	CutStream:        {400, time.Millisecond, "send it again"},
	UnknownExchange:  {404, 0, "check the exchange's name"},
	NoVersion:        {404, 0, "ask again once a site has uploaded this shard"},
	NotFound:         {404, 0, "check the name"},
	Exists:           {409, 0, "choose another name"},
	Unsafe:           {409, 0, "\"logitx status\" shows how the nodes are"},
	BadToken:         {401, 0, "ask the operator for new credentials"},
	Forbidden:        {403, 0, "use credentials of a role that may do this"},
	Overloaded:       {429, time.Second, "wait, then send it again"},
	OverQuota:        {429, 10 * time.Second, "keep it and send it again; upload less often, or ask the operator to raise the quota"},
	NoQuorum:         {503, 200 * time.Millisecond, tryElsewhere},
	CatchingUp:       {503, 500 * time.Millisecond, tryElsewhere},
	DiskFull:         {503, 2 * time.Second, tryElsewhere},
	Unavailable:      {503, 200 * time.Millisecond, tryElsewhere},

	WrongValidationSet: {409, 0, "drop these predictions and send the model's uploads; ask the operator for the current validation items"},
	WrongExchange:      {409, 0, "with current credentials, predict on this exchange's reference set, and submit the shards with a new model"},
	FixedModel:         {403, asideWait, "use a model that learns from the consensus, or ask the operator to allow fixed models"},
	Leap:               {409, asideWait, "use a revision that is not above the limit"},
	Overtaken:          {409, time.Millisecond, "if the command is still wanted, send it again as coming after the point that this refusal names"},
	NeedsUpgrade:       {409, 0, "install this release on every node, then run \"logitx upgrade finalize\""},
}

// SetsAside is true of the reasons that hold until the operator or the site changes something. They are not final, since
// a copy of the upload may be accepted after that. But trying again soon, or elsewhere, is pointless.
func (r Reason) SetsAside() bool { return r == Withdrawn || r == FixedModel || r == Leap }

// Reasons lists them all.
func Reasons() []Reason { return slices.Sorted(maps.Keys(reasons)) }

// Refusal is an answer that says no. It is also an error, so it travels up through ordinary returns.
type Refusal struct {
	Status       int               `json:"status"`
	Title        string            `json:"title"`
	Reason       Reason            `json:"reason"`
	Final        bool              `json:"final"`
	Detail       string            `json:"detail"`
	Next         string            `json:"next"`
	Numbers      map[string]uint64 `json:"numbers,omitempty"`
	RetryAfterMs int64             `json:"retry_after_ms,omitempty"`
}

// Refuse makes a refusal with the status, finality and next step that belong to its reason.
func Refuse(reason Reason, format string, args ...any) *Refusal {
	r := reasons[reason]
	return &Refusal{
		Status: r.status, Title: http.StatusText(r.status), Reason: reason, Final: r.wait == 0,
		Detail: fmt.Sprintf(format, args...), Next: r.next, RetryAfterMs: r.wait.Milliseconds(),
	}
}

// With adds one of the numbers behind the refusal.
func (r *Refusal) With(name string, value uint64) *Refusal {
	if r.Numbers == nil {
		r.Numbers = map[string]uint64{}
	}
	r.Numbers[name] = value
	return r
}

// UntilAppended gives a copy that sets an upload aside, because appending shards or classes may make it fit.
func (r *Refusal) UntilAppended() *Refusal {
	c := *r
	c.Final = false
	c.RetryAfterMs = asideWait.Milliseconds()
	c.Next = "send only the exchange's shards and classes, or keep this until the operator has appended what it needs"
	return &c
}

// SetsAside is true if the reason is one that does, and of a refusal from UntilAppended.
func (r *Refusal) SetsAside() bool {
	return r.Reason.SetsAside() || !r.Final && (r.Reason == UnknownShard || r.Reason == WrongShape || r.Reason == TooLarge)
}

// Jittered returns a copy whose wait is spread from a half to one and a half times its own,
// so that sites refused together do not return together.
func (r *Refusal) Jittered() *Refusal {
	c := *r
	c.RetryAfterMs = (r.RetryAfterMs+1)/2 + rand.Int64N(r.RetryAfterMs+1)
	return &c
}

func (r *Refusal) Error() string { return fmt.Sprintf("%s: %s", r.Reason, r.Detail) }

// AsRefusal returns the refusal in err's chain, or nil.
func AsRefusal(err error) *Refusal {
	r, _ := errors.AsType[*Refusal](err)
	return r
}

// IsRefusal says whether err's chain has a refusal for this reason.
func IsRefusal(err error, reason Reason) bool {
	r := AsRefusal(err)
	return r != nil && r.Reason == reason
}

// IsFinal says whether err's chain has a final refusal, which is an answer and not a failure to get one.
func IsFinal(err error) bool {
	r := AsRefusal(err)
	return r != nil && r.Final
}

// IsDecided says whether err's chain has a refusal that is final, or sets the request aside.
func IsDecided(err error) bool {
	r := AsRefusal(err)
	return r != nil && (r.Final || r.SetsAside())
}
