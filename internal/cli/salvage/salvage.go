// Package salvage finds what a node's disk holds and the running cluster does not: receipts that were given to sites,
// and operations that were confirmed to an administrator, by a part of the cluster that has since been outvoted.
package salvage

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/fsm"
	"github.com/lanternway/logitx/internal/wire"
)

// Findings is what only the disk has.
type Findings struct {
	Receipts     []Receipt         `json:"receipts"`
	AuditEntries []wire.AuditEntry `json:"acts"`
}

// Receipt is one that the cluster does not know, or has given to another upload.
type Receipt struct {
	ID       string      `json:"id"`
	Exchange string      `json:"exchange"`
	Site     string      `json:"site"`
	Shard    uint32      `json:"shard"`
	Revision uint64      `json:"revision"`
	Digest   wire.Digest `json:"digest"`
	// ClusterRevision is that of the site's upload in the cluster's newest version of the shard, or 0 if it has none.
	// The site has to send the shard again only if this is below Revision.
	ClusterRevision uint64 `json:"cluster_revision"`
}

// Compare asks the cluster, as an administrator, about what the machine holds.
func Compare(ctx context.Context, m *fsm.Machine, cluster *client.Client) (Findings, error) {
	findings := Findings{Receipts: []Receipt{}}
	var exchanges []*exchange.Exchange
	m.View(func(s *exchange.State) { exchanges = s.Exchanges }) // nothing is applied any more, so they may be kept
	for _, e := range exchanges {
		for shard := range e.Shards {
			c := comparison{ctx: ctx, cluster: cluster, archive: m.Archive(), exchange: e, shard: shard}
			receipts, err := c.missingReceipts()
			if err != nil {
				return Findings{}, fmt.Errorf("comparing shard %d of exchange %s: %w", shard, e.Name, err)
			}
			findings.Receipts = append(findings.Receipts, receipts...)
		}
	}
	var err error
	findings.AuditEntries, err = missingAuditEntries(ctx, m, cluster)
	return findings, err
}

func missingAuditEntries(ctx context.Context, m *fsm.Machine, cluster *client.Client) (auditEntries []wire.AuditEntry, err error) {
	theirs, err := cluster.AuditLog(ctx)
	if err != nil {
		return nil, err
	}
	auditEntries, err = m.AuditEntries()
	return slices.DeleteFunc(auditEntries, func(ours wire.AuditEntry) bool {
		// An incarnation that the disk began, or its opening, is nothing for an operator to repeat.
		return strings.HasPrefix(ours.What, "began history ") || ours.What == exchange.Opened || slices.ContainsFunc(theirs, func(a wire.AuditEntry) bool {
			return a.Time.Equal(ours.Time) && a.Exchange == ours.Exchange && a.What == ours.What
		})
	}), err
}

// comparison is that of one shard.
type comparison struct {
	ctx      context.Context
	cluster  *client.Client
	archive  exchange.Archive
	exchange *exchange.Exchange
	shard    uint32
}

// missingReceipts goes back from the disk's newest version until it meets one that the cluster has too. Any earlier
// receipt is either listed in that version, or had already ended by then. It returns the receipts oldest first.
func (c *comparison) missingReceipts() ([]Receipt, error) {
	var missing []Receipt
	past, _ := c.exchange.Past(c.shard)
	for number := c.exchange.NewestNumber(c.shard); number > 0; number-- {
		ours, err := past.Version(c.archive, number)
		if refusal := wire.AsRefusal(err); refusal != nil && refusal.Reason == wire.NoVersion { // an incarnation began here
			number, err = past.Before(c.archive, number+1)
			if err == nil {
				ours, err = past.Version(c.archive, number)
			}
		}
		if wire.IsFinal(err) { // the version is past the receipt retention, or there is no earlier one
			break
		}
		if err != nil {
			return nil, err
		}
		receipt, err := c.missingReceipt(ours)
		if err != nil {
			return nil, err
		}
		if receipt != nil {
			missing = append(missing, *receipt)
			continue
		}
		theirs, err := c.clusterVersion(number)
		if err != nil {
			return nil, err
		}
		if theirs != nil && sameReceipts(ours.List, theirs.List) {
			break
		}
	}
	slices.Reverse(missing)
	return missing, c.addClusterRevisions(missing)
}

// missingReceipt returns the receipt that made a version, unless there is none or the cluster has it.
func (c *comparison) missingReceipt(v *exchange.Version) (*Receipt, error) {
	i := slices.IndexFunc(v.List, func(l wire.Listed) bool { return l.Version == v.Number })
	if i < 0 {
		return nil, nil
	}
	listed, name := v.List[i], c.exchange.Name
	id := wire.ReceiptID{Exchange: name, Shard: c.shard, Version: v.Number, Site: listed.Site}.String()
	var receiptStatus wire.ReceiptStatus
	err := c.cluster.Call(c.ctx, http.MethodGet, client.ExchangePath(name)+"/receipts/"+url.PathEscape(id), nil, &receiptStatus)
	if err != nil && !lacks(err) {
		return nil, err
	}
	if err == nil && receiptStatus.Revision == listed.Revision && receiptStatus.Digest == v.Digests[i] {
		return nil, nil
	}
	return &Receipt{ID: id, Exchange: name, Site: listed.Site, Shard: c.shard, Revision: listed.Revision, Digest: v.Digests[i]}, nil
}

func (c *comparison) addClusterRevisions(receipts []Receipt) error {
	if len(receipts) == 0 {
		return nil
	}
	newest, err := c.clusterVersion(0)
	if newest == nil {
		return err
	}
	revisions := map[string]uint64{}
	for _, listed := range newest.List {
		revisions[listed.Site] = listed.Revision
	}
	for i := range receipts {
		receipts[i].ClusterRevision = revisions[receipts[i].Site]
	}
	return nil
}

// clusterVersion takes 0 for the newest. It returns nil if the cluster has no such version.
func (c *comparison) clusterVersion(number uint64) (*wire.Version, error) {
	v, err := c.cluster.Version(c.ctx, c.exchange.Name, client.Query{Shard: c.shard, Number: number, Labels: wire.NoLabels, List: true})
	if lacks(err) {
		return nil, nil
	}
	return v, err
}

// lacks says whether an error is the cluster's word that it has no such thing.
func lacks(err error) bool {
	reasons := []wire.Reason{wire.NotFound, wire.NoVersion, wire.TooOld, wire.UnknownExchange, wire.UnknownShard}
	refusal := wire.AsRefusal(err)
	return refusal != nil && slices.Contains(reasons, refusal.Reason)
}

func sameReceipts(a, b []wire.Listed) bool {
	return slices.EqualFunc(a, b, func(x, y wire.Listed) bool {
		return x.Site == y.Site && x.Version == y.Version && x.Revision == y.Revision
	})
}
