package wire

import "time"

// Settings is what an operator chooses for an exchange. Values left out take the defaults.
type Settings struct {
	Name             string   `json:"name"`
	Classes          []string `json:"classes"`
	Shards           uint32   `json:"shards"`
	ItemsPerShard    uint32   `json:"items_per_shard"`
	SingleLabel      bool     `json:"single_label"`
	GenerationPeriod Duration `json:"generation_period,omitzero"`
	StalenessBound   *uint32  `json:"staleness_bound,omitempty"`
	// HalfLife is in generations; 0 means no decay.
	HalfLife *uint32 `json:"half_life,omitempty"`
	// ParticipationPercent of the sites that take part (or half of those that are hospitals) must upload in a generation before it can end.
	// Unless it is 0, they must also be three, or half of the sites that have live uploads.
	ParticipationPercent *uint32 `json:"participation_percent,omitempty"`
	PositivesCap         uint32  `json:"positives_cap,omitempty"`
	// ReceiptRetention is how long ended receipts and earlier lists are kept.
	ReceiptRetention Duration `json:"horizon,omitzero" hash:"Horizon"`
	// PayloadRetention is how long the content of an ended receipt is kept.
	PayloadRetention Duration `json:"window,omitzero" hash:"Window"`
	// SiteQuotaBytes is the quota of each site that has none of its own.
	SiteQuotaBytes uint64 `json:"site_quota_bytes,omitempty"`
	// SensitivityPercent is the share of a class's cases that a triage model's flags must find. It needs level 3.
	// With 0, sites are given no thresholds.
	SensitivityPercent uint32 `json:"sensitivity_percent,omitempty"`
}

// ExchangeChange changes an exchange's settings. Those that it leaves out stay as they are.
type ExchangeChange struct {
	SiteQuotaBytes uint64 `json:"site_quota_bytes,omitempty"`
	// Archives is the URL of the folder that has the archives of the items. An empty one says that there is none.
	Archives           *string             `json:"archives,omitempty"`
	ForbidFixedModels  *bool               `json:"forbid_fixed_models,omitempty"`
	ValidationManifest *ValidationManifest `json:"validation_manifest,omitempty"`
	SmallCopy          *SmallCopy          `json:"small_copy,omitempty"`

	// The rest needs level 1. Without a HalfLife, the exchange's rises as far as the StalenessBound needs.
	StalenessBound   *uint32  `json:"staleness_bound,omitempty"`
	HalfLife         *uint32  `json:"half_life,omitempty"`
	GenerationPeriod Duration `json:"generation_period,omitzero"`
	ReceiptRetention Duration `json:"horizon,omitzero" hash:"Horizon"`
	PayloadRetention Duration `json:"window,omitzero" hash:"Window"`
	// AddClasses are appended, except those that the exchange has.
	AddClasses []string `json:"add_classes,omitempty"`
	// Shards is the new total. For an exchange that is pinned, it comes with a Manifest.
	Shards   uint32             `json:"shards,omitempty"`
	Manifest *ManifestExtension `json:"manifest,omitempty"`

	// These need level 2, and end the waits that follow a restore with no list.
	SettleGeneration bool `json:"settle_generation,omitempty"`
	ConfirmRepeated  bool `json:"confirm_repeated,omitempty"`

	// These need level 3.
	ParticipationPercent *uint32 `json:"participation_percent,omitempty"`
	SensitivityPercent   *uint32 `json:"sensitivity_percent,omitempty"`
	Features             *Digest `json:"features,omitempty"`
}

// SmallCopy pins a copy of the reference set whose images are smaller. It needs level 1.
type SmallCopy struct {
	Manifest Digest `json:"manifest"`
	// ValidationManifest lists the copies of the items that OfValidationManifest lists. It serves while that is the exchange's.
	ValidationManifest   Digest `json:"validation_manifest,omitzero"`
	OfValidationManifest Digest `json:"of_validation_manifest,omitzero"`
}

// ValidationManifest names the part of the manifest that lists the items of a validation set.
type ValidationManifest struct {
	Set    string `json:"set"`
	Digest Digest `json:"digest"`
}

// NewExchange creates an exchange. Repeating the same request is harmless.
type NewExchange struct {
	Settings
	// ValidationLabels is class-major, a 0 or 1 for each class and validation item.
	ValidationLabels []byte `json:"validation_labels,omitempty"`
	// ValidationGroups needs level 3.
	ValidationGroups []Grouping `json:"validation_groups,omitempty"`
}

// Exchange describes an exchange, with every default filled in.
type Exchange struct {
	Settings
	Generation
	Earlier
	// Identity is for ForHeader. It is absent if the exchange was created at level 0.
	Identity        Mark   `json:"identity,omitempty"`
	ValidationItems uint32 `json:"validation_items"`
	// ValidationSet is the name of the validation set, if there is one.
	ValidationSet string `json:"validation_set,omitempty"`
	// ValidationMark tells that set from an undone one of its name. It is 0 for a set from below level 3.
	ValidationMark uint64 `json:"validation_mark,omitempty"`
	// Manifest is the digest of the reference set, if the exchange is pinned to one.
	Manifest Digest `json:"manifest,omitzero"`
	// ExtendedManifest also lists the shards that have been appended since. Uploads go on naming Manifest.
	ExtendedManifest Digest `json:"extended_manifest,omitzero"`
	// EarlierManifests are those that an extension has replaced since level 2, oldest first.
	EarlierManifests []EarlierManifest `json:"earlier_manifests,omitempty"`
	// LengthenedIn is the incarnation in which shards were last appended without a manifest, since level 2.
	LengthenedIn uint32 `json:"lengthened_in,omitempty"`
	// UnconfirmedAppends are those since a restore or an override, until the operator confirms that they take the place of no others.
	UnconfirmedAppends *Appends `json:"unconfirmed_appends,omitempty"`
	// ReturnedTo is the last generation to which the exchange has skipped after a restore or an override, since level 2.
	ReturnedTo uint32 `json:"returned_to,omitempty"`
	// AwaitedValidationSet names one that a restore has undone, until the operator gives it again.
	AwaitedValidationSet string `json:"awaited_validation_set,omitempty"`
	// ValidationManifest is the digest of the list of the validation set's items, if the operator has pinned one.
	ValidationManifest Digest    `json:"validation_manifest,omitzero"`
	SmallCopy          SmallCopy `json:"small_copy,omitzero"`
	// Features is the digest of the index of a backbone's features for the items, if the operator has pinned one. It needs level 3.
	Features Digest `json:"features,omitzero"`
	// Archives is the URL of the folder from which sites fetch the items, if there is one.
	Archives          string `json:"archives,omitempty"`
	ForbidFixedModels bool   `json:"forbid_fixed_models,omitempty"`
	// WithdrawalMarks has a number for each class, which changes whenever a site that has ever taught the class is withdrawn.
	// It is absent while they are all 0.
	WithdrawalMarks []uint64 `json:"withdrawal_marks,omitempty"`
	// AuditMutes counts, for each class, the sites that the audit has muted in it now.
	AuditMutes []uint32 `json:"audit_mutes,omitempty"`
	// Withdrawn is given only where one exchange is asked for, and only with WithdrawalMarks.
	Withdrawn *WithdrawnSites `json:"withdrawn,omitempty"`
	// Exclusions is given from level 2, and only where one exchange is asked for.
	Exclusions *Exclusions `json:"exclusions,omitempty"`
}

// Appends are the classes and shards from these on, counted from 0.
type Appends struct {
	FromClass uint32 `json:"from_class"`
	FromShard uint32 `json:"from_shard"`
	// Kept has the earlier incarnations that had some of those very shards. It is empty below level 4.
	Kept []KeptShards `json:"kept,omitempty"`
}

// KeptShards says that an exchange's first so many shards are those that it had in an earlier incarnation.
type KeptShards struct {
	Incarnation uint32 `json:"history"`
	Shards      uint32 `json:"shards"`
}

// Exclusions counts, for each class, how often a site's teaching has been struck out. No count ever falls, so an agent
// that was away also learns of a withdrawal that has been undone, or of a mute that has lapsed.
type Exclusions struct {
	// HospitalWithdrawals counts the withdrawals, and an operator's mutes, of hospitals that had taught the class.
	HospitalWithdrawals []uint32 `json:"hospital_withdrawals"`
	// AuditMutes counts the audit's mutes of any site, and HospitalAuditMutes those of hospitals.
	AuditMutes         []uint32 `json:"audit_mutes"`
	HospitalAuditMutes []uint32 `json:"hospital_audit_mutes"`
}

// WithdrawnSites counts, for each class, the hospitals that are now withdrawn, or muted in it by an operator.
// A count of clinics would tell in which class a clinic was muted.
type WithdrawnSites struct {
	Hospitals []uint32 `json:"hospitals"`
}

// InitialValidationSet is the name of the validation set that an exchange is created with.
// Predictions that name no set are taken to be for this one.
const InitialValidationSet = "initial"

// ValidationSet replaces an exchange's validation set, or gives it its first. Repeating the same request is harmless.
type ValidationSet struct {
	// Name is how a site says which set it has predicted. It must differ from that of the set that is replaced.
	Name string `json:"name"`
	// Labels is class-major, a 0 or 1 for each class and item.
	Labels []byte `json:"labels"`
	// Classes, unless it is 0, is how many the labels are for. Two classes of 300 items would else pass for three of 200.
	Classes uint32 `json:"classes,omitempty"`
	// Groups needs level 3. If the exchange has this set already, they replace its groups.
	Groups []Grouping `json:"groups,omitempty"`
}

// Pin names the manifest of an exchange's reference set.
type Pin struct {
	Digest Digest `json:"digest"`
}

// Exchanges lists a cluster's exchanges.
type Exchanges struct {
	Exchanges []Exchange `json:"exchanges"`
}

// Role is what a token may do.
type Role string

// The roles.
const (
	RoleSite   Role = "site"
	RoleReader Role = "reader"
	RoleAdmin  Role = "admin"
)

// Kinds of site.
const (
	Clinic   = "clinic"
	Hospital = "hospital"
)

// MaxRegionBytes bounds the name of a region.
const MaxRegionBytes = 100

// Enrolments adds sites or readers, all or none. Repeating the same request is harmless.
type Enrolments struct {
	Enrol []Enrolment `json:"enrol"`
}

// Enrolment is one new site or reader; a reader has no kind or region.
type Enrolment struct {
	Name      string `json:"name"`
	TokenHash Digest `json:"token_hash"`
	Kind      string `json:"kind,omitempty"`
	Region    string `json:"region,omitempty"`
	// Invite goes with its NoToken as the TokenHash.
	Invite *Invitation `json:"invite,omitempty"`
}

// Amendment changes a site; only Revoke and TokenHash apply to a reader.
type Amendment struct {
	// Revoke ends the token. The site's uploads stay.
	Revoke bool `json:"revoke,omitempty"`
	// TokenHash replaces the token, revoked or not.
	TokenHash Digest `json:"token_hash,omitzero"`
	// PositivesCap bounds the positives of later uploads: 0, or a power of two up to 1024.
	PositivesCap *uint32 `json:"positives_cap,omitempty"`
	// Withdraw takes the site's uploads out of every shard and refuses new ones; false admits new ones again.
	Withdraw *bool `json:"withdraw,omitempty"`
	// Erase, beside a Withdraw that is true, lets go of the content of the site's uploads at once, and not after the payload retention.
	Erase bool `json:"erase,omitempty"`
	// QuotaBytes gives the site a quota of its own; 0 gives it the exchange's again.
	QuotaBytes *uint64 `json:"quota_bytes,omitempty"`
	// Kind and Region hold for the site's later uploads. They need level 1.
	Kind   string  `json:"kind,omitempty"`
	Region *string `json:"region,omitempty"`
	// Mute needs level 1.
	Mute *MuteChange `json:"mute,omitempty"`
	// Invite takes the place of any earlier invitation, as Revoke and TokenHash do.
	Invite *Invitation `json:"invite,omitempty"`
}

// Site describes an enrolled site.
type Site struct {
	Name            string `json:"name"`
	Kind            string `json:"kind"`
	Region          string `json:"region"`
	Revoked         bool   `json:"revoked"`
	Withdrawn       bool   `json:"withdrawn"`
	PositivesCap    uint32 `json:"positives_cap"`
	HighestRevision uint64 `json:"highest_revision"`
	// ModelGeneration is that of the highest revision.
	ModelGeneration uint32 `json:"model_generation"`
	// FixedModel says that the site declared its newest model to be fixed.
	FixedModel bool   `json:"fixed_model,omitempty"`
	Receipts   uint64 `json:"receipts"`
	// UsedBytes is what counts against QuotaBytes. ArchiveBytes is the part of it that is rows of the archive.
	UsedBytes    uint64 `json:"used_bytes"`
	ArchiveBytes uint64 `json:"archive_bytes"`
	QuotaBytes   uint64 `json:"quota_bytes"`
	// WithdrawnBelowVersion says that a withdrawal has ended all its receipts of lower versions, even those that a restore has undone.
	WithdrawnBelowVersion uint64 `json:"withdrawn_below_version,omitempty"`
	// LostReceipts counts those that have ever been declared lost. When it rises, the site asks which they are.
	LostReceipts uint64 `json:"lost_receipts,omitempty"`
	// IdleS is the time since its last receipt, which below level 3 leaves out outages of the cluster; absent if it has none.
	IdleS *float64 `json:"idle_s,omitempty"`
	// Mutes are those in force, in the order of the classes.
	Mutes []Mute `json:"mutes,omitempty"`
	// KnowsAddresses says whether the addresses that it was last given are the present nodes'. It is nil if no node remembers giving it any.
	KnowsAddresses *bool `json:"knows_addresses,omitempty"`
	// Release and Problem are from the last Report of its agent, and are empty if no node remembers one.
	Release string `json:"release"`
	Problem string `json:"problem"`
	// NotJoined says that it was enrolled by invitation, and has never had a token.
	NotJoined bool `json:"not_joined,omitempty"`
	// InvitedUntil is when its unused invitation expires, or has expired.
	InvitedUntil time.Time `json:"invited_until,omitzero"`
}

// Sites lists an exchange's sites.
type Sites struct {
	Sites []Site `json:"sites"`
}

// Reader describes an enrolled reader.
type Reader struct {
	Name    string `json:"name"`
	Revoked bool   `json:"revoked"`
}

// Readers lists an exchange's readers.
type Readers struct {
	Readers []Reader `json:"readers"`
}

// AuditEntry is one line of the audit log.
type AuditEntry struct {
	Number uint64 `json:"number"`
	// Time is the wall clock of the node that took the request. The first entry of a cluster has none.
	Time     time.Time `json:"time,omitzero"`
	By       string    `json:"by"`
	Exchange string    `json:"exchange,omitempty"`
	What     string    `json:"what"`
}

// AuditLog lists administrative operations, oldest first.
type AuditLog struct {
	AuditEntries []AuditEntry `json:"acts"`
}

// Credentials is the file that a site, reader or administrator is given.
type Credentials struct {
	Format    int       `json:"format"`
	Role      Role      `json:"role"`
	Name      string    `json:"name"`
	Addresses []string  `json:"addresses"`
	CA        string    `json:"ca"`
	Token     string    `json:"token"`
	Exchange  *Exchange `json:"exchange,omitempty"`
}
