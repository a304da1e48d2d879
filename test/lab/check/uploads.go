package check

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/history"
)

// upload is all that is known of one identity with one content.
type upload struct {
	history.Upload
	attempts []history.Attempt // in the order sent
	// peers holds the site's uploads on this shard, this one too, by revision.
	peers []upload
	// first is the first sending; nil if it was only looked up.
	first *history.Call
	// receipt is the first receipt that a client got, and denial a final refusal that says it never counted.
	receipt, denial *history.Attempt

	// version is 0 unless the upload is known to have counted.
	version uint64
	// next is the site's next upload that is known to have counted.
	next *upload
	// lastListed and absentFrom bound the version that ended it: above the first, and at most the second (0 if none is known).
	lastListed, absentFrom uint64
	// entry is 1 more than the index of its first line in the shard's Entries; 0 if no list that was read has it.
	// While the versions are walked, it follows the line through its mutes.
	entry uint32
	// doubtful is set if it counted without a receipt, and the record cannot tell with which of two contents.
	doubtful bool
	// mark is the last version whose list was found to have it, and blendMark the last whose sums did.
	mark, blendMark *version
}

func (u *upload) String() string {
	s := fmt.Sprintf("site %d's revision %d (generation %d", u.Site, u.Revision, u.Generation)
	if u.Flaw != history.Valid {
		s += ", " + u.Flaw.String()
	}
	if u.version != 0 {
		s += fmt.Sprintf(", receipt %d", u.version)
	}
	return s + ")"
}

// mayCount says whether the upload has counted or, for all that the record shows, may have.
func (u *upload) mayCount() bool {
	return u.version != 0 || u.first != nil && u.denial == nil && u.Flaw != history.Malformed
}

// unresolved is true of an upload that may have counted without anybody seeing it.
func (u *upload) unresolved() bool { return u.version == 0 && u.mayCount() }

// anyPeer says whether one of the site's uploads on this shard passes test.
func (u *upload) anyPeer(test func(*upload) bool) bool {
	for i := len(u.peers) - 1; i >= 0; i-- {
		if test(&u.peers[i]) {
			return true
		}
	}
	return false
}

// gatherUploads groups the attempts, and checks that an upload's receipts agree with each other and with its content.
func (s *shard) gatherUploads() {
	slices.SortFunc(s.Attempts, func(a, b history.Attempt) int {
		if c := cmp.Or(cmp.Compare(a.Site, b.Site), cmp.Compare(a.Revision, b.Revision)); c != 0 {
			return c
		}
		return cmp.Or(cmp.Compare(a.Flaw, b.Flaw), cmp.Compare(a.Generation, b.Generation), cmp.Compare(a.Shard, b.Shard), cmp.Compare(a.Sent, b.Sent))
	})
	s.uploads = make([]upload, 0, len(s.Attempts))
	for attempts := range runs(s.Attempts, func(a, b *history.Attempt) bool { return a.Upload == b.Upload }) {
		s.uploads = append(s.uploads, upload{Upload: attempts[0].Upload, attempts: attempts})
	}
	for peers := range runs(s.uploads, func(a, b *upload) bool { return a.Site == b.Site }) {
		for i := range peers {
			peers[i].peers = peers
			s.gatherAttempts(&peers[i])
		}
	}
}

func (s *shard) gatherAttempts(u *upload) {
	var digest uint64
	for i := range u.attempts {
		a := &u.attempts[i]
		if u.first == nil && !a.Lookup {
			u.first = &a.Call
		}
		if a.Outcome.Decided() && a.Outcome.Reason() != wire.TooOld && u.denial == nil {
			u.denial = a
		}
		if a.Outcome != history.OK {
			continue
		}
		if u.receipt == nil {
			s.content = s.Content(s.content, u.Upload)
			digest = history.ShortDigest(wire.Content(s.content).Digest())
			u.receipt, u.version = a, a.Version
			s.Receipts++
		}
		switch {
		case a.Version == 0:
			s.violate(ruleGarbled, "%v got a receipt for version 0 %v", u, when(a.Call))
		case a.Version != u.version:
			s.violate(ruleSameReceipt, "%v %v also got receipt %d %v", u, when(u.receipt.Call), a.Version, when(a.Call))
		case a.Done < u.receipt.Done:
			u.receipt = a
		}
		if a.Digest != digest && u.Flaw != history.Malformed {
			s.violate(ruleDigest, "%v has the digest %016x..., but its receipt says %016x... %v", u, digest, a.Digest, when(a.Call))
		}
	}
}

// gatherReceipts adds what lists and receipt statuses say has counted, and checks that the receipts can all be true at once.
func (s *shard) gatherReceipts() {
	s.entries = make([]*upload, len(s.Entries))
	for i, line := range s.Entries {
		s.entries[i] = s.claim(line.Entry)
	}
	for _, f := range s.ReceiptStatuses {
		if f.Outcome == history.OK {
			s.claim(f.Entry)
		}
	}
	var previous *upload
	for i := range s.uploads {
		u := &s.uploads[i]
		if u.unresolved() {
			s.unresolved++
		}
		if u.version == 0 {
			continue
		}
		switch {
		case u.first == nil || u.Flaw == history.Malformed:
			s.violate(ruleOnlySent, "%v counted, but was never sent whole and well formed", u)
		case u.denial != nil:
			s.violate(ruleRefusedCounts, "%v counted, but was refused as %v %v", u, u.denial.Outcome, when(u.denial.Call))
		}
		if u.first == nil {
			u.first = &u.attempts[0].Call
		}
		if previous != nil && previous.Site == u.Site {
			switch {
			case previous.Revision == u.Revision:
				s.violate(ruleOneContent, "both %v and %v counted", previous, u)
			case previous.version > u.version:
				s.violate(ruleRevisionOrder, "%v counted after %v", previous, u)
			default:
				previous.next = u
			}
		}
		previous, u.lastListed, s.receipts = u, u.version, append(s.receipts, u)
	}
	slices.SortStableFunc(s.receipts, func(a, b *upload) int { return cmp.Compare(a.version, b.version) })
	for i := 1; i < len(s.receipts); i++ {
		if a, b := s.receipts[i-1], s.receipts[i]; a.version == b.version {
			s.violate(ruleUniqueReceipt, "%v and %v each made the same version", a, b)
		}
	}
}

// claim finds the upload that a line of a list stands for, and notes that it counted.
func (s *shard) claim(e history.Entry) *upload {
	i := sort.Search(len(s.uploads), func(i int) bool {
		u := &s.uploads[i]
		return u.Site > e.Site || u.Site == e.Site && u.Revision >= e.Revision
	})
	// A line does not show the content, so of an identity's uploads take the one with the best claim.
	rank := func(u *upload) int {
		switch {
		case u.version == e.Version:
			return 4
		case u.version != 0:
			return 3
		case u.mayCount():
			return 2
		}
		return 1
	}
	var best *upload
	for ; i < len(s.uploads) && s.uploads[i].Site == e.Site && s.uploads[i].Revision == e.Revision; i++ {
		switch u := &s.uploads[i]; {
		case u.Generation != e.Generation:
		case best == nil || rank(u) > rank(best):
			best = u
		case u.unresolved() && best.unresolved():
			best.doubtful = true
		}
	}
	switch {
	case best == nil || e.Version == 0:
		s.violate(ruleOnlySent, "receipt %d is said to be site %d's revision %d of generation %d, which nobody sent", e.Version, e.Site, e.Revision, e.Generation)
		return nil
	case best.version == 0:
		best.version = e.Version
	case best.version != e.Version:
		s.violate(ruleCountedOnce, "%v is also listed as receipt %d", best, e.Version)
		return nil
	}
	return best
}

// receiptAt returns the upload that is known to have made a version, or nil.
func (s *shard) receiptAt(version uint64) *upload {
	if i, ok := slices.BinarySearchFunc(s.receipts, version, func(u *upload, v uint64) int { return cmp.Compare(u.version, v) }); ok {
		return s.receipts[i]
	}
	return nil
}

// runs yields the stretches of neighbours that are alike.
func runs[T any](all []T, alike func(a, b *T) bool) func(func([]T) bool) {
	return func(yield func([]T) bool) {
		for len(all) > 0 {
			n := 1
			for n < len(all) && alike(&all[0], &all[n]) {
				n++
			}
			if !yield(all[:n]) {
				return
			}
			all = all[n:]
		}
	}
}
