package exchange

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

// A site's quota bounds the bytes that a node keeps because of that site: the payloads of its live receipts,
// those of its ended receipts until their payload retention is over, and its rows in the archive. The state only
// counts these three things (see Usage). Bytes follow from the counts and the classes. From level 2 each is
// charged for the classes that the exchange had when its charge began, and below that for those that it has now.
//
// The charges below are part of the rules. Every node must use the same ones, whatever its files really take.
const (
	// payloadOverheadBytes covers a payload's header and index entry, and its line in a Window.
	payloadOverheadBytes = 160
	// An archived row is charged archivedRowBytes, and a byte and a half for each class: half a byte of
	// positives and one of quality weight. journal/quotas.md has the measured sizes.
	archivedRowBytes = 84

	// The default quota is a base, which leaves room to experiment in a small exchange, and a share for each shard.
	// On each of 4,000 shards, a site that sends 10 uploads a second keeps 5.5 payloads and at most 1,890 rows.
	defaultQuotaBaseBytes   = 25_000_000
	defaultPayloadsPerShard = 24
	defaultRowsPerShard     = 3000

	// MaxQuotaBytes is the largest number that every JSON reader holds exactly.
	MaxQuotaBytes = 1<<53 - 1

	// guaranteedEvery is how often a site may upload each shard whatever its use. The archive keeps its rows for
	// days, and without this a site that had once looped would be silenced for as long. With the default settings
	// it adds at most 2 payloads and 420 rows for each shard, an eighth of the default quota.
	guaranteedEvery = 30 * time.Minute

	// A refused site is asked to wait until its upload is sure to be accepted, within these bounds. Space comes back
	// every second and an operator may raise the quota at any time, so a longer wait would often be wasted.
	shortestQuotaWait, longestQuotaWait = time.Second, 10 * time.Second
)

// Usage counts what the nodes keep of one site. It follows from the slots, the windows and the calibrations, so it is not saved apart.
type Usage struct {
	// Live counts the site's live receipts, and Retained its payloads in the exchange's windows.
	Live, Retained uint64
	// AppendedClasses adds up appendedClassesOf the receipts of all those payloads.
	AppendedClasses uint64
	// Archived counts the rows that the site has ever given to the archive, forgotten ones too.
	Archived uint64
	// Calibrations counts those that were fitted to the site's models and are still kept.
	Calibrations uint64
}

// ArchiveTotal is what Usage.Archived was when an archive bucket ended. The archive is forgotten a bucket at a time, so a few of
// these say how many of a site's rows remain, and no upload has to save a count.
type ArchiveTotal struct {
	Bucket   uint32 `json:"Era" hash:"Era"`
	Archived uint64
}

// EarlierRows says that a site's rows were archived with so many classes, until its Usage.Archived had reached a number.
type EarlierRows struct {
	Classes  uint32
	Archived uint64
}

// appendedClassesOf counts the classes of a receipt's weights that the exchange was not created with. It is 0 below level 2.
func (e *Exchange) appendedClassesOf(weights []byte) uint32 {
	return e.appendedClassesAt(e.state.Level, weights)
}

func (e *Exchange) appendedClassesAt(level wire.Level, weights []byte) uint32 {
	if len(e.ClassCounts) == 0 || level < wire.Level2 {
		return 0
	}
	return uint32(len(weights)/2) - e.ClassCounts[0]
}

// countAppendedClasses is for when the state has just reached level 2. The payloads that are in windows by then count as having none.
func (e *Exchange) countAppendedClasses() {
	if len(e.ClassCounts) == 0 {
		return
	}
	bySite := make([]uint64, len(e.Sites))
	for number := range e.shards {
		sh := &e.shards[number]
		for i, r := range e.liveSlots(sh) {
			bySite[r.Site] += uint64(e.appendedClassesOf(sh.weights(i, 2*len(e.Classes))))
		}
	}
	for id, classes := range bySite {
		e.count(uint32(id), func(s *Site) { s.AppendedClasses = classes })
	}
}

// keepArchiveCharges follows the appending of classes.
func (e *Exchange) keepArchiveCharges(classesBefore int) {
	for id, site := range e.Sites {
		if site.ArchivedReceipts() > 0 && e.state.Level >= wire.Level2 {
			e.changeSite(uint32(id), func(s *Site) {
				s.EarlierRows = append(slices.Clip(s.EarlierRows), EarlierRows{uint32(classesBefore), s.Archived})
			})
		}
	}
}

// payloadsCharge is what a site is charged for all its payloads.
func (e *Exchange) payloadsCharge(s *Site) uint64 {
	shape := e.Shape()
	if len(e.ClassCounts) > 0 && e.state.Level >= wire.Level2 {
		shape.Classes = int(e.ClassCounts[0])
	}
	classBytes := uint64(shape.Items) + 1 // its values and its positives code
	return (s.Live+s.Retained)*PayloadCharge(shape) + s.AppendedClasses*classBytes
}

// archiveCharge is what a site is charged for all its rows.
func (e *Exchange) archiveCharge(s *Site) (bytes uint64) {
	charged := s.Forgotten
	for _, rows := range s.EarlierRows {
		bytes += (rows.Archived - charged) * rowCharge(int(rows.Classes))
		charged = rows.Archived
	}
	return bytes + (s.Archived-charged)*rowCharge(len(e.Classes))
}

// PayloadCharge is how many bytes of a quota one payload of this shape takes.
func PayloadCharge(shape wire.Shape) uint64 {
	return uint64(shape.ContentBytes()) + payloadOverheadBytes
}

// rowCharge is how many bytes of a quota one row of the archive takes.
func rowCharge(classes int) uint64 { return archivedRowBytes + uint64(3*classes+1)/2 }

func defaultQuotaBytes(s wire.Settings) uint64 {
	shape := wire.Shape{Classes: len(s.Classes), Items: int(s.ItemsPerShard)}
	perShard := defaultPayloadsPerShard*PayloadCharge(shape) + defaultRowsPerShard*rowCharge(shape.Classes)
	return defaultQuotaBaseBytes + uint64(s.Shards)*perShard
}

// siteQuotaBytes is the quota of the sites that have none of their own.
func (e *Exchange) siteQuotaBytes() uint64 {
	if e.AmendedQuotaBytes != 0 {
		return e.AmendedQuotaBytes
	}
	return e.SiteQuotaBytes
}

// QuotaBytes is the quota that applies to a site.
func (e *Exchange) QuotaBytes(site uint32) uint64 {
	if own := e.Sites[site].OwnQuotaBytes; own != 0 {
		return own
	}
	return e.siteQuotaBytes()
}

// ArchivedReceipts counts the site's rows that are still in the archive.
func (s *Site) ArchivedReceipts() uint64 { return s.Archived - s.Forgotten }

// UsedBytes is how much of its quota a site has taken, and how much of that is in the archive.
func (e *Exchange) UsedBytes(site uint32) (used, inArchive uint64) {
	s := e.Sites[site]
	inArchive = e.archiveCharge(s)
	return e.payloadsCharge(s) + inArchive, inArchive
}

// nearQuotaPercent is the use from which an operator is told. A site that is being refused hovers just below 100.
const nearQuotaPercent = 90

func (e *Exchange) isNearQuota(site uint32) bool {
	used, _ := e.UsedBytes(site)
	return e.Sites[site].Active() && used > 0 && 100*(used+e.uploadCharge()) > nearQuotaPercent*e.QuotaBytes(site)
}

// uploadCharge is the most that accepting one upload adds: its payload, and the row of the receipt before it.
func (e *Exchange) uploadCharge() uint64 { return PayloadCharge(e.Shape()) + rowCharge(len(e.Classes)) }

// FitsQuota says whether the quota allows an upload, once so many others of its site have been accepted ahead of it.
// The upload's exchange, site and shard must exist.
func (s *State) FitsQuota(u *Upload, ahead int) bool {
	e := s.Exchanges[u.Exchange]
	if e.lacksSlot(u) {
		return false
	}
	used, _ := e.UsedBytes(u.Site)
	return used+uint64(ahead+1)*e.uploadCharge() <= e.QuotaBytes(u.Site) || e.guaranteedIn(u) == 0
}

// guaranteedIn is how long it is until an upload is accepted whatever its site's use.
func (e *Exchange) guaranteedIn(u *Upload) time.Duration {
	sh := &e.shards[u.Shard]
	i, uploadedBefore := sh.find(u.Site)
	if !uploadedBefore {
		return 0
	}
	since := time.Duration(e.state.secondsSince(sh.receipt(i).AcceptedAtS)) * time.Second
	return max(guaranteedEvery-since, 0)
}

// Admit is Judge, and then the quota: the verdict that Submit would give now.
func (s *State) Admit(u *Upload) Verdict {
	v := s.Judge(u)
	if v == (Verdict{}) && !s.FitsQuota(u, 0) {
		v.Refusal = s.Exchanges[u.Exchange].refuseOverQuota(u)
	}
	return v
}

func (e *Exchange) refuseOverQuota(u *Upload) *wire.Refusal {
	if e.lacksSlot(u) {
		return e.refuseForLackOfSlot(u)
	}
	used, inArchive := e.UsedBytes(u.Site)
	quota, guaranteedIn := e.QuotaBytes(u.Site), e.guaranteedIn(u)
	refusal := wire.Refuse(wire.OverQuota,
		"site %s has used %d bytes of its quota of %d, and an upload needs %d; shard %d is accepted again in %v at the latest",
		e.TestedName(u.Site), used, quota, e.uploadCharge(), u.Shard, guaranteedIn)
	wait := min(guaranteedIn, time.Duration(e.PayloadRetention), longestQuotaWait)
	refusal.RetryAfterMs = max(wait, shortestQuotaWait).Milliseconds()
	return refusal.With("used_bytes", used).With("archive_bytes", inArchive).With("quota_bytes", quota).
		With("upload_bytes", e.uploadCharge()).With("accepted_in_s", uint64(guaranteedIn.Seconds()))
}

// endBucket notes how many rows each site had archived when a bucket ended.
func (e *Exchange) endBucket(bucket uint32) {
	e.changeSites(func(s *Site) bool {
		noted := s.Forgotten
		if n := len(s.ArchiveTotals); n > 0 {
			noted = s.ArchiveTotals[n-1].Archived
		}
		return s.Archived != noted
	}, func(s *Site) {
		s.ArchiveTotals = append(slices.Clip(s.ArchiveTotals), ArchiveTotal{bucket, s.Archived})
	})
}

// refundForgotten stops charging the sites for their rows of the buckets before FirstBucket.
func (e *Exchange) refundForgotten() {
	hasForgotten := func(s *Site) bool { return len(s.ArchiveTotals) > 0 && s.ArchiveTotals[0].Bucket < e.FirstBucket }
	e.changeSites(hasForgotten, func(s *Site) {
		for hasForgotten(s) {
			s.Forgotten = s.ArchiveTotals[0].Archived
			s.ArchiveTotals = s.ArchiveTotals[1:]
			for len(s.EarlierRows) > 0 && s.EarlierRows[0].Archived <= s.Forgotten {
				s.EarlierRows = s.EarlierRows[1:]
			}
		}
	})
}

func checkQuota(bytes uint64) *wire.Refusal {
	if bytes > MaxQuotaBytes {
		return wire.Refuse(wire.Malformed, "a quota is less than 2^53 bytes")
	}
	return nil
}

// setOwnQuota gives a site a quota of its own or, with 0, takes it away. It returns words for the audit log.
func (s *Site) setOwnQuota(bytes uint64) string {
	if bytes == s.OwnQuotaBytes {
		return ""
	}
	s.OwnQuotaBytes = bytes
	if bytes == 0 {
		return "went back to the exchange's quota"
	}
	return fmt.Sprintf("set its quota to %d bytes", bytes)
}
