package exchange

import (
	"cmp"
	"math/bits"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/lanternway/logitx/internal/wire"
)

// Limits that keep the blend within 64 bits and one exchange within a node's memory.
const (
	MaxSites   = 1 << 16
	MaxShards  = 1 << 20
	MaxClasses = 1024

	maxValues    = 1 << 20
	maxDoublings = 8 // of decay, across the staleness bound
	maxBound     = 1 << 20
	maxPositives = 1024
)

// Exchange is one task: its classes, its reference set, and those who take part.
type Exchange struct {
	Config
	Progress
	// Sites and Readers are indexed by ID, and only grow.
	Sites   []*Site
	Readers []Account
	Trend   Trend
	// Validation is never nil.
	Validation *ValidationSet

	state         *State
	audit         *AuditSet
	siteIDs       index[string, uint32]
	readerIDs     index[string, uint32]
	shards        []shard
	due           []*dueSlots       // oldest first; some may have been rewritten
	windows       []openWindow      // by UntilMs
	calibrations  []keptCalibration // by id
	referenceLoss referenceLoss
	pools         pools
	hospitals     siteSet
	everMuted     siteSet
	checksums     checksums
	// wholePredictions counts the sites whose predictions are not thinned.
	wholePredictions sum
	// tooFewAsTested is true if too few had taken part when the sites were last tested, and none has changed since.
	tooFewAsTested bool
	// hashes are those with which its own rows count in the Checksum.
	hashes struct {
		progress, validation, trend, audit sum
		readers                            []sum
	}
}

// Config is an exchange's configuration, with every default filled in. It is never modified: see changeConfig.
type Config struct {
	ID uint32
	wire.Settings

	// The rest is empty at level 0.
	wire.Earlier
	// Appended is as in wire.Generation.
	Appended uint32 `json:",omitempty"`
	// StaleBelow was the oldest generation accepted when the staleness bound was last changed. What was stale then stays so.
	// After a restore it can be ahead of the generation.
	StaleBelow uint32 `json:",omitempty"`
	// These are empty until the receipt retention, or the payload retention, is changed: see retention.go.
	Buckets               []BucketRun   `json:"Eras,omitempty" hash:"Eras"`
	FirstPayloadRetention wire.Duration `json:"FirstWindow,omitzero" hash:"FirstWindow"`
	ClosedBeforeMs        uint64        `json:",omitempty"`
	// VersionFloor is the highest version of any deleted exchange of this name.
	VersionFloor uint64 `json:",omitempty"`
	Deleted      bool   `json:",omitempty"`
	// DeletedShards is how many a tombstone had, from level 2.
	DeletedShards uint32 `json:",omitempty"`
}

// Progress is the part of an exchange that changes without an upload.
type Progress struct {
	Generation uint32
	// StartedMs is when the generation began; 0 until the first step of the clock after creation.
	StartedMs uint64
	// FirstBucket is the oldest bucket of the archive that is not forgotten.
	FirstBucket uint32 `json:"FirstEra" hash:"FirstEra"`
	Manifest    wire.Digest
	// ExtendedManifest is as in wire.Exchange.
	ExtendedManifest wire.Digest `json:",omitzero"`
	// EarlierManifests is as in wire.Exchange. It is replaced, never modified.
	EarlierManifests *[]wire.EarlierManifest `json:",omitempty"`
	// LengthenedIn is as in wire.Exchange.
	LengthenedIn uint32 `json:",omitempty"`
	// ValidationManifest lists the items of the present validation set. Replacing the set clears it.
	ValidationManifest wire.Digest    `json:",omitzero"`
	SmallCopy          wire.SmallCopy `json:",omitzero"`
	// Features is as in wire.Exchange.
	Features wire.Digest `json:",omitzero"`
	// Archives is the URL of the folder from which sites fetch the items.
	Archives          string `json:",omitempty"`
	ForbidFixedModels bool   `json:",omitempty"`
	// AmendedQuotaBytes, unless it is 0, takes the place of the SiteQuotaBytes that the exchange was created with.
	AmendedQuotaBytes uint64 `json:",omitempty"`
	// CrowdedIn is the last generation that turned a site away for lack of room, and
	// CrowdedFor is how many in a row had done so by then.
	CrowdedIn, CrowdedFor uint32 `json:",omitempty"`
	// QualityRecords rises whenever a report of quality is recorded, or one under way is made void.
	QualityRecords uint64 `json:",omitempty"`
	// LastCalibration is the highest id that a calibration has been given.
	LastCalibration wire.CalibrationID `json:",omitempty"`
	// Key proves generations, from level 1, and never leaves the nodes and their backups. Resumed bounds claims: see recall.go.
	Key     wire.Digest `json:",omitzero"`
	Resumed Resumed     `json:",omitzero"`
	// These are empty below level 2, and until a restore or an override. Awaited is replaced, never modified.
	GivenBack GivenBack   `json:",omitzero"`
	Awaited   *AwaitedSet `json:",omitempty"`
	// ReplacedSets names the validation sets that a list of revocations has shown to be over. It is replaced, never modified.
	ReplacedSets *[]string `json:",omitempty"`
	// These are empty but after a restore with no list from level 2.
	Unsettled   Unsettled   `json:",omitzero"`
	Unconfirmed Unconfirmed `json:",omitzero"`
	// KeptShards is as in wire.Appends. It is replaced, never modified.
	KeptShards *[]wire.KeptShards `json:",omitempty"`
	// Identity is 0 if the exchange was created at level 0.
	Identity wire.Mark `json:",omitempty"`
	// Protected says that the audit protects every class: see reviewProtection.
	Protected bool `json:",omitempty"`
	// DoubtedAudit is nil in place of an empty verdict.
	DoubtedAudit *AuditVerdict `json:",omitempty"`
	// NextToFree is where the search for slots that no receipt needs goes on.
	NextToFree FreeingCursor `json:",omitzero"`
	// WithdrawalMarks has one for each class: see markWithdrawal. It is replaced, never modified.
	WithdrawalMarks *[]uint64 `json:",omitempty"`
	// Excluded is nil below level 2, and may lack appended classes: see Exclusions. It is replaced, never modified.
	Excluded *wire.Exclusions `json:",omitempty"`
	// LapsedBelow is the oldest generation that was accepted at the end of the last replay of a log backup. It is 0 below level 3.
	LapsedBelow uint32 `json:",omitempty"`
	// FirstVersions has, in rising order, the number with which each incarnation began all the shards: see first_versions.go.
	// It is nil below level 3. It is replaced, never modified.
	FirstVersions *[]uint64 `json:",omitempty"`
}

// Shape is that of one upload.
func (c *Config) Shape() wire.Shape { return c.ShapeWith(len(c.Classes)) }

// Describe gives what any participant may know. The validation labels are not part of it.
func (e *Exchange) Describe() wire.Exchange {
	e.testSettings()
	settings := e.Settings
	settings.SiteQuotaBytes = e.siteQuotaBytes()
	return wire.Exchange{
		Settings: settings, Generation: e.Clock(), Earlier: e.Earlier, Manifest: e.Manifest, ExtendedManifest: e.ExtendedManifest,
		EarlierManifests: e.earlierManifests(), LengthenedIn: e.LengthenedIn,
		UnconfirmedAppends: e.UnconfirmedAppends(), ReturnedTo: e.GivenBack.Below,
		AwaitedValidationSet: cmp.Or(e.Awaited, new(AwaitedSet)).Name,
		ValidationItems:      uint32(e.ValidationShape().Items), ValidationSet: e.Validation.Name, ValidationMark: e.Validation.Mark,
		ValidationManifest: e.ValidationManifest, Archives: e.Archives, ForbidFixedModels: e.ForbidFixedModels,
		WithdrawalMarks: e.withdrawalMarks(), Identity: e.Identity, SmallCopy: e.SmallCopy, Features: e.Features,
	}
}

// CheckShard refuses a shard that the exchange does not have.
func (e *Exchange) CheckShard(shard uint32) *wire.Refusal {
	if shard >= e.Shards {
		return wire.Refuse(wire.UnknownShard, "shard %d; exchange %s has %d", shard, e.Name, e.Shards).
			With("shard", uint64(shard)).With("shards", uint64(e.Shards))
	}
	return nil
}

func (s *State) newExchange(c Config) *Exchange {
	if c.Deleted {
		c.Shards = 0
	}
	e := &Exchange{
		Config: c, Progress: Progress{Generation: 1}, state: s,
		Validation: new(ValidationSet), pools: newPools(),
		siteIDs: newIndex[string, uint32](), readerIDs: newIndex[string, uint32](), shards: make([]shard, c.Shards),
	}
	e.checksums.config = configLayout.Of(0, &e.Config)
	e.updateProgressChecksum()
	e.updateValidationChecksums()
	e.holdTrend(Trend{})
	e.holdAudit(new(AuditSet))
	return e
}

func (s *State) addExchange(c Config) *Exchange {
	e := s.newExchange(c)
	s.rowsSum.add(c.hash())
	if !c.Deleted {
		s.exchangeIDs.set(c.Name, uint32(len(s.Exchanges)))
	}
	s.Exchanges = append(s.Exchanges, e)
	return e
}

// WithDefaults fills in what the operator left out.
func WithDefaults(s wire.Settings) wire.Settings {
	fill := func(p **uint32, v uint32) {
		if *p == nil {
			*p = &v
		}
	}
	fill(&s.StalenessBound, 16)
	fill(&s.HalfLife, max(4, leastHalfLife(*s.StalenessBound)))
	fill(&s.ParticipationPercent, 5)
	if s.GenerationPeriod == 0 {
		s.GenerationPeriod = wire.Duration(30 * time.Minute)
	}
	if s.PositivesCap == 0 {
		s.PositivesCap = maxPositives
	}
	if s.ReceiptRetention == 0 {
		s.ReceiptRetention = max(wire.Duration(7*24*time.Hour), cmp.Or(s.PayloadRetention, s.GenerationPeriod))
	}
	if s.PayloadRetention == 0 {
		s.PayloadRetention = min(s.GenerationPeriod, s.ReceiptRetention)
	}
	if s.SiteQuotaBytes == 0 {
		s.SiteQuotaBytes = defaultQuotaBytes(s)
	}
	return s
}

func leastHalfLife(bound uint32) uint32 { return (bound + maxDoublings - 1) / maxDoublings }

// checkConfig expects the defaults to have been filled in.
func checkConfig(n wire.Settings) *wire.Refusal {
	if refusal := wire.CheckName("exchange", n.Name); refusal != nil {
		return refusal
	}
	classes := len(n.Classes)
	var problem string
	switch {
	case classes == 0 || classes > MaxClasses:
		problem = "an exchange has 1 to 1,024 classes"
	case slices.ContainsFunc(n.Classes, func(c string) bool { return c == "" || len(c) > 100 }):
		problem = "a class's name has 1 to 100 bytes"
	case strings.ContainsRune(strings.Join(n.Classes, ""), utf8.RuneError): // as for a region
		problem = "a class's name is not in UTF-8"
	case len(slices.Compact(slices.Sorted(slices.Values(n.Classes)))) != classes:
		problem = "two classes have the same name"
	case n.Shards == 0 || n.Shards > MaxShards:
		problem = "an exchange has 1 to 1,048,576 shards"
	case n.ItemsPerShard == 0 || uint64(n.ItemsPerShard)*uint64(classes) > maxValues:
		problem = "a shard has 1 to 1,048,576 values (items times classes)"
	case min(n.GenerationPeriod, n.ReceiptRetention, n.PayloadRetention) < wire.Duration(time.Millisecond):
		problem = "the generation period, horizon and window are at least 1ms"
	case n.PayloadRetention > n.ReceiptRetention:
		problem = "the window is at most the horizon, since content is found by its receipt"
	case *n.StalenessBound > maxBound || *n.HalfLife > maxBound:
		problem = "the staleness bound and half-life are at most 1,048,576 generations"
	case *n.HalfLife != 0 && *n.StalenessBound > maxDoublings**n.HalfLife:
		problem = "the staleness bound is at most 8 half-lives"
	case *n.ParticipationPercent > 100:
		problem = "participation is at most 100 percent"
	case n.SensitivityPercent > 99:
		problem = "the sensitivity is at most 99 percent"
	case !validCap(n.PositivesCap):
		problem = "the positives cap is a power of two, at most 1,024"
	default:
		return checkQuota(n.SiteQuotaBytes)
	}
	return wire.Refuse(wire.Malformed, "%s", problem)
}

func validCap(positives uint32) bool {
	return positives <= maxPositives && positives&(positives-1) == 0
}

// positivesCode is the inverse of wire.Positives.
func positivesCode(positives uint32) byte { return byte(bits.Len32(positives)) }

// ms rounds up, so that no period is cut short.
func ms(d wire.Duration) uint64 { return (uint64(d) + 999_999) / 1_000_000 }
