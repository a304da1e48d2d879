package exchange

import (
	"cmp"
	"fmt"
	"reflect"
	"strings"

	"github.com/lanternway/logitx/internal/wire"
)

const maxArchivesBytes = 2000

// change carries out an administrator's change of settings, all or none. It returns words for the audit log.
// e must not be used again.
func (e *Exchange) change(c *wire.ExchangeChange) (string, *wire.Refusal) {
	if refusal := e.checkChange(c); refusal != nil {
		return "", refusal
	}
	var done []string
	if c.SiteQuotaBytes != 0 && c.SiteQuotaBytes != e.quotaUnlessGiven(c) {
		e.AmendedQuotaBytes = c.SiteQuotaBytes
		done = append(done, fmt.Sprintf("set the quota of each site to %d bytes", c.SiteQuotaBytes))
	}
	if c.Archives != nil && *c.Archives != e.Archives {
		e.Archives = *c.Archives
		done = append(done, fmt.Sprintf("set the place of the archives to %q", e.Archives))
	}
	if c.ForbidFixedModels != nil && *c.ForbidFixedModels != e.ForbidFixedModels {
		e.ForbidFixedModels = *c.ForbidFixedModels
		if e.ForbidFixedModels {
			done = append(done, "forbade fixed models")
		} else {
			done = append(done, "allowed fixed models")
		}
	}
	if pin := c.ValidationManifest; pin != nil && pin.Digest != e.ValidationManifest {
		e.ValidationManifest = pin.Digest
		done = append(done, fmt.Sprintf("pinned the items of the validation set %s to %s", pin.Set, pin.Digest))
	}
	if c.SmallCopy != nil && *c.SmallCopy != e.SmallCopy {
		e.SmallCopy = *c.SmallCopy
		done = append(done, fmt.Sprintf("pinned the small copy of the items to %s", e.SmallCopy.Manifest))
	}
	if c.Features != nil && *c.Features != e.Features {
		e.Features = *c.Features
		done = append(done, fmt.Sprintf("pinned the features of the items to %s", e.Features))
	}
	if len(done) > 0 {
		e.saveProgress()
	}
	if changesConfig(c) {
		done = append(done, e.changeConfig(c)...)
	}
	done = append(done, e.state.Exchanges[e.ID].endWaits(c)...)
	return strings.Join(done, "; "), nil
}

// endWaits is the part of a change that follows a restore. It returns words for the audit log.
func (e *Exchange) endWaits(c *wire.ExchangeChange) (done []string) {
	if c.SettleGeneration && e.Unsettled.From != 0 {
		e.settle()
		done = append(done, fmt.Sprintf("settled the generation at %d", e.Generation))
	}
	if c.ConfirmRepeated && e.Resumed.Generation != 0 && !e.Resumed.LostNoSet {
		e.Resumed.LostNoSet = true
		e.Unconfirmed = Unconfirmed{}
		e.LengthenedIn = 0
		done = append(done, "confirmed that the changes which a restore had undone have been repeated")
	}
	if len(done) > 0 {
		e.saveProgress()
	}
	return done
}

// quotaUnlessGiven is the quota after a change that names none. A default one grows with the shards and classes, which level 1 overlooks.
func (e *Exchange) quotaUnlessGiven(c *wire.ExchangeChange) uint64 {
	if e.state.Level < wire.Level2 {
		return e.siteQuotaBytes()
	}
	return cmp.Or(e.AmendedQuotaBytes, e.settingsAfter(c).SiteQuotaBytes)
}

func (e *Exchange) checkChange(c *wire.ExchangeChange) *wire.Refusal {
	if reflect.ValueOf(*c).IsZero() {
		return wire.Refuse(wire.Malformed, "the request changes no setting")
	}
	if refusal := e.checkConfigChange(c); refusal != nil {
		return refusal
	}
	if c.Archives != nil && *c.Archives != "" && !isFolderURL(*c.Archives) {
		return wire.Refuse(wire.Malformed, "the archives are at an http:// or https:// URL with no password, query or space, of at most %d bytes", maxArchivesBytes)
	}
	if c.SmallCopy != nil && (c.SmallCopy.Manifest == wire.Digest{} || e.Manifest == wire.Digest{}) {
		return wire.Refuse(wire.Malformed, "small_copy needs the digest of its manifest, and an exchange that is pinned to the original")
	}
	if c.Features != nil {
		if refusal := e.state.CheckLevel(&AdminOp{Change: c}); refusal != nil {
			return refusal
		}
		if *c.Features == (wire.Digest{}) {
			return wire.Refuse(wire.Malformed, "features needs the digest of their index")
		}
	}
	if c.ValidationManifest != nil {
		if c.ValidationManifest.Digest == (wire.Digest{}) {
			return wire.Refuse(wire.Malformed, "validation_manifest needs the digest of the list of items")
		}
		if refusal := e.CheckValidationSet(c.ValidationManifest.Set); refusal != nil {
			return refusal
		}
	}
	if c.SiteQuotaBytes != 0 {
		return checkQuota(c.SiteQuotaBytes)
	}
	return nil
}

// isFolderURL does not use net/url, whose verdicts change between releases of Go. Every node must reach the same one.
// A password in the URL would reach the audit log and every participant.
func isFolderURL(url string) bool {
	scheme, rest, _ := strings.Cut(url, "://")
	unfit := func(r rune) bool { return r <= ' ' || r == '?' || r == '#' || r == '@' }
	return (scheme == "http" || scheme == "https") && rest != "" && len(url) <= maxArchivesBytes && !strings.ContainsFunc(rest, unfit)
}
