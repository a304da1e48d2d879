package load

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lanternway/logitx/test/crosscheck/api"
	"github.com/lanternway/logitx/test/crosscheck/record"
)

// playSlowExports begins an export of every upload, and reads it only once nothing else would have kept them.
func (l *Load) playSlowExports(ctx context.Context) {
	admin := l.admin.Patient()
	for n := 0; rest(ctx, 5*l.options.Period); n++ {
		l.export(admin, n%l.Record.Nodes, "uploads=true", func() { rest(ctx, min(l.options.PayloadRetention+15*time.Second, 45*time.Second)) })
	}
}

// export is recorded as an instant, and a read of each shard.
func (l *Load) export(caller *api.Client, node int, query string, dawdle func()) {
	x := l.Record.Exchanges[record.Busy]
	all := &record.Op{Kind: record.Instant, Node: node, Start: record.Now(), Form: "export", Versions: make([]int, x.Shards)}
	var versions []api.Version
	export, err := caller.Export(node, x.Name, query)
	if err == nil {
		dawdle()
		versions, err = export.Read()
	}
	for _, v := range versions {
		l.exported(&record.Op{Kind: record.Newest, Node: node, Start: all.Start, Form: "exact"}, v, query != "")
		all.Versions[v.Shard] = v.Number
	}
	if len(versions) > 0 {
		l.noteCalibrations(*all, slices.Collect(maps.Keys(versions[0].Calibrations)), versions[0].Calibrations)
	}
	l.finish(all, err)
}

// exportShard fetches one version with all its uploads.
func (l *Load) exportShard(node, shard, number int) error {
	op := &record.Op{Kind: record.Earlier, Node: node, Start: record.Now(), Form: "exact", Version: number, Upload: record.Upload{Shard: shard}}
	var versions []api.Version
	export, err := l.admin.Export(node, l.Record.Exchanges[record.Busy].Name, fmt.Sprintf("uploads=true&shard=%d&version=%d", shard, number))
	if err == nil {
		versions, err = export.Read()
	}
	if err == nil && (len(versions) != 1 || versions[0].Shard != shard || versions[0].Number != number) {
		err = fmt.Errorf("%w: an export of other versions", api.ErrGarbled)
	}
	if err != nil {
		return l.finish(op, err)
	}
	l.exported(op, versions[0], true)
	return nil
}

// exported records the read of a version, and of the content of each of its receipts.
func (l *Load) exported(read *record.Op, v api.Version, uploads bool) {
	if uploads && len(v.Digests) != len(v.List) {
		l.finish(read, fmt.Errorf("%w: %d uploads for %d receipts of shard %d", api.ErrGarbled, len(v.Digests), len(v.List), v.Shard))
		return
	}
	l.describe(read, v)
	l.finish(read, nil)
	for i, digest := range v.Digests {
		e := v.List[i]
		l.finish(&record.Op{Kind: record.Content, Node: read.Node, Start: read.Start, Version: e.Version, Digest: digest,
			Upload: record.Upload{Site: record.SiteNumber(e.Site), Shard: v.Shard, Revision: e.Revision}}, nil)
	}
}
