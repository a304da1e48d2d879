package exchange

import (
	"github.com/lanternway/logitx/internal/base/checksum"
	"github.com/lanternway/logitx/internal/exchange/prediction"
	"github.com/lanternway/logitx/internal/wire"
)

// Site is a hospital or clinic of one exchange.
type Site struct {
	// storedNameChecksum lies beside the name, since a list needs those two of each site and nothing else.
	storedNameChecksum checksum.Sum
	Profile
	Activity
	Usage

	// predictions is nil if the site has none for the present validation set.
	predictions *prediction.Predictions
	summary     prediction.Summary
	recent      recentShards

	// group is a hospital's, and pool is a clinic's: see pools.place. A hospital's pool is wire.HospitalPool.
	group, pool uint8
	// judgeLosses are the losses with which the site is counted in the reference loss. It is nil if the site is no judge.
	judgeLosses []uint32
	weighed     weighed
	// storedChecksum covers the Profile, the group and the pool, and storedCountChecksum the Activity and the Usage.
	storedChecksum, storedBriefChecksum, storedCountChecksum               checksum.Sum
	storedUploadChecksum, storedScoresChecksum, storedWeighingChecksum     checksum.Sum
	storedPredictionsChecksum, storedEarlierChecksum, storedRecentChecksum checksum.Sum
	storedSummaryChecksum                                                  checksum.Sum
	// These are as in Exchange.hashes.
	profileHash, predictionsHash sum
	// testedIn is the last command that tested the checksum.
	testedIn uint64
}

// Profile is what is saved of a site. Its slices are replaced, never modified, since Changes shares them.
type Profile struct {
	Account
	Invitation   *Invitation `json:",omitempty"`
	Kind, Region string
	// WasHospital, from level 2, says that it has been made a clinic after it had uploaded as a hospital.
	WasHospital bool `json:",omitempty"`
	// Place is nil while it follows from the order of enrolment.
	Place        *Place `json:",omitempty"`
	Withdrawn    bool
	PositivesCap uint32
	// Scores holds the validation results of its latest models, by rising revision.
	Scores []Score
	// FullyWeighted are the uploads from before the first validation set, which return with their weight. Only a list of revocations sets it.
	FullyWeighted UploadSet `json:",omitempty"`
	// FormerLosses are those of its newest score on the FormerSet.
	FormerLosses []uint32 `json:",omitempty"`
	// ScoredCount is how many of its models were scored in the generation LastScoredIn, on the current validation set.
	LastScoredIn, ScoredCount uint32 `json:",omitempty"`
	// Declined counts the fits that reached the ledger and were not recorded: see RecordScore.
	Declined uint32 `json:",omitempty"`
	// Plan is the advice that it was last given, and Plans counts them: see SetPlan.
	Plan   []byte
	Plans  uint64
	Models Models `json:",omitzero"`

	// OwnQuotaBytes, unless it is 0, takes the place of the exchange's quota.
	OwnQuotaBytes uint64 `json:",omitempty"`
	// Forgotten counts the site's rows that the archive has dropped. ArchiveTotals has the ended buckets
	// that are not yet forgotten and in which the site added rows, oldest first.
	Forgotten     uint64         `json:",omitempty"`
	ArchiveTotals []ArchiveTotal `json:",omitempty"`
	// EarlierRows has an entry for each append of classes that came after a row which is not yet forgotten. It is empty below level 2.
	EarlierRows []EarlierRows `json:",omitempty"`
	// ReleasedBeforeS divides the site's receipts at its last erasure. Those with an earlier AcceptedAtS have no
	// payload retention. To make that exact, a receipt from later in the erasure's own second is dated the next.
	ReleasedBeforeS uint32 `json:",omitempty"`
	// ErasedWindowsBeforeMs says that the site has no payload in the windows that close earlier, although their saved rows
	// may still name some. Nothing more is added to those windows, and to save them all again could take gigabytes.
	ErasedWindowsBeforeMs uint64 `json:",omitempty"`
	// LostReceipts counts its receipts that have ever been declared lost.
	LostReceipts uint64 `json:",omitempty"`
	// ClaimedGeneration is the latest that it has claimed, with no proof, to have seen before a restore or an override.
	ClaimedGeneration uint32 `json:",omitempty"`
	Heard             Heard  `json:",omitzero"`
	// DroppedClasses are those that it has taught, and of which its slots may have no trace.
	DroppedClasses []uint16 `json:",omitempty"`
	// WithdrawnUploads, from level 2, are those that it had at any withdrawal.
	WithdrawnUploads UploadSet `json:",omitempty"`
	// PerhapsErased are those that had been replaced when the cluster reached level 2, if the site had been erased by then.
	PerhapsErased UploadSet `json:",omitempty"`
	// WithdrawnBelowVersion is as in wire.Site.
	WithdrawnBelowVersion uint64        `json:",omitempty"`
	FirstNumbered         FirstNumbered `json:",omitzero"`
	// ScoresTakenBack counts those of the exchange's GivenBack that it has used.
	ScoresTakenBack uint64 `json:",omitempty"`
	// Mutes is by class.
	Mutes []Mute `json:",omitempty"`

	Freed    FreedOfSite `json:",omitzero"`
	Findings Findings    `json:",omitzero"`
	Triage   TriageScore `json:",omitzero"`
	// Alone, from level 3, is the score of what the site learns from its own cases without the consensus.
	Alone TriageScore `json:",omitzero"`
}

// Activity follows from a site's slots and its Freed, so it is not saved apart.
type Activity struct {
	HighestRevision uint64
	// ModelGeneration is the latest that any upload of the highest revision declared.
	ModelGeneration uint32
	// UploadedIn and UploadedAtS are the exchange's generation and the ledger's clock at its last receipt.
	UploadedIn, UploadedAtS uint32
	Receipts                uint64
}

// activityOf gives what follows from one slot.
func activityOf(r *Receipt) Activity {
	return Activity{HighestRevision: r.Revision, ModelGeneration: r.Generation, UploadedIn: r.AcceptedIn, UploadedAtS: r.AcceptedAtS, Receipts: uint64(r.Ordinal)}
}

// note takes a new receipt.
func (a *Activity) note(r *Receipt) {
	one := activityOf(r)
	one.Receipts = 1
	a.add(one)
}

// add gives the same in any order.
func (a *Activity) add(more Activity) {
	if more.HighestRevision > a.HighestRevision {
		a.HighestRevision, a.ModelGeneration = more.HighestRevision, 0
	}
	if more.HighestRevision == a.HighestRevision {
		a.ModelGeneration = max(a.ModelGeneration, more.ModelGeneration)
	}
	a.UploadedIn, a.UploadedAtS = max(a.UploadedIn, more.UploadedIn), max(a.UploadedAtS, more.UploadedAtS)
	a.Receipts += more.Receipts
}

// Active is false for a site that cannot upload.
func (s *Site) Active() bool { return !s.Revoked && !s.Withdrawn }

// SiteID finds a site by name.
func (e *Exchange) SiteID(name string) (uint32, *wire.Refusal) {
	if id, ok := e.siteIDs.find(e.state, name); ok {
		return id, nil
	}
	return 0, wire.Refuse(wire.NotFound, "exchange %s has no site %.80q", e.Name, name)
}

// DescribeSite gives what an operator, or the site itself, may know of it.
func (e *Exchange) DescribeSite(id uint32) wire.Site {
	s := e.TestedSite(id)
	d := wire.Site{
		Name: s.Name, Kind: s.Kind, Region: s.Region, Revoked: s.Revoked, Withdrawn: s.Withdrawn,
		PositivesCap:    min(s.PositivesCap, e.PositivesCap),
		HighestRevision: s.HighestRevision, ModelGeneration: s.ModelGeneration, Receipts: s.Receipts,
		LostReceipts: s.LostReceipts, FixedModel: s.Models.NewestIsFixed, Mutes: e.DescribeMutes(s),
		NotJoined: s.TokenHash.IsNoToken(), InvitedUntil: s.Invitation.expires(),
	}
	d.WithdrawnBelowVersion = s.WithdrawnBelowVersion
	d.QuotaBytes = e.QuotaBytes(id)
	d.UsedBytes, d.ArchiveBytes = e.UsedBytes(id)
	if n := len(s.Scores); n > 0 && s.Scores[n-1].Revision > d.HighestRevision {
		d.HighestRevision, d.ModelGeneration = s.Scores[n-1].Revision, s.Scores[n-1].Generation
	}
	d.HighestRevision = max(d.HighestRevision, s.WithdrawnUploads.highestRevision(), s.PerhapsErased.highestRevision()) // a restore may have undone their receipts
	if s.Receipts > 0 {
		d.IdleS = new(e.state.realTimeSince(s.UploadedAtS).Seconds())
	}
	return d
}

func (e *Exchange) addSite(p Profile) uint32 {
	id := uint32(len(e.Sites))
	e.Sites = append(e.Sites, &Site{Profile: p})
	e.siteIDs.set(p.Name, id)
	site := e.Sites[id]
	e.pools.place(e.state, site)
	e.noteInSets(id)
	site.updateProfileChecksums()
	site.storedNameChecksum = checksum.Sum(0).WithText(p.Name)
	site.storedCountChecksum = site.countChecksum()
	site.storedRecentChecksum = checksum.Of(0, site.recent[:])
	e.state.register(Principal{Role: wire.RoleSite, Exchange: e.ID, ID: id}, &p.Account)
	return id
}

func (e *Exchange) addReader(a Account) uint32 {
	id := uint32(len(e.Readers))
	e.Readers = append(e.Readers, a)
	e.readerIDs.set(a.Name, id)
	e.hashes.readers = append(e.hashes.readers, sum{})
	e.checksums.readers = append(e.checksums.readers, accountLayout.Of(0, &a))
	e.state.register(Principal{Role: wire.RoleReader, Exchange: e.ID, ID: id}, &a)
	return id
}

// withdraw takes a site's live receipts out, each in a new version of its shard.
func (e *Exchange) withdraw(site uint32) {
	e.noteWithdrawnUploads(site)
	e.forgetQualityOf(site)
	for number := range e.Shards {
		sh := &e.shards[number]
		if i, ok := e.findSlot(sh, site); ok && sh.seats[i].liveGeneration != 0 {
			e.retire(number, i, Withdrawn)
		}
	}
}
