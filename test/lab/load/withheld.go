package load

import (
	"bytes"
	"context"
	"reflect"
	"slices"
	"time"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
)

// watchWithheld reads lists with a participant's token alone, at each node in turn, until ctx ends. The checker needs
// every weight, so each list is held against the administrator's of that version, and that one goes into the record.
func (a *auditor) watchWithheld(ctx context.Context, as wire.Credentials) {
	c, err := a.l.newClient(as, client.Options{}) // the site's own client may have a slow link, or none
	if err != nil {
		a.l.fail(err)
		return
	}
	defer c.Close()
	participant, turn := a.l.newCaller(c, siteListBytes), 0
	a.probe(ctx, client.NoNode, 100*time.Millisecond, func(ctx context.Context, _ int, r receipt) {
		turn++
		if v, node := participant.readList(ctx, turn, client.Query{Shard: r.Shard, Lists: participant.lists}); v != nil {
			a.compareWithWhole(ctx, v, node, as)
		}
	})
}

func (a *auditor) compareWithWhole(ctx context.Context, v *wire.Version, node int, as wire.Credentials) {
	whole, _ := a.readList(ctx, node+1, client.Query{Shard: v.Shard, Number: v.Number, AdminToken: a.l.admin.Credentials().Token})
	if whole == nil || whole.Shape != v.Shape { // a class may have been appended in between
		return
	}
	got := v.List
	if v.Shared != nil {
		got = slices.Collect(v.Shared.Receipts())
	}
	isAsShown := func(got, want wire.Listed) bool {
		if want.Site != as.Name {
			want.Pool, want.Group = wire.WithheldPool, 0
			want.Positives, want.Quality = make([]byte, v.Shape.Classes), make([]byte, v.Shape.Classes)
		}
		return reflect.DeepEqual(got, want)
	}
	if !slices.EqualFunc(got, whole.List, isAsShown) {
		a.l.recorder.Garbled(a.call(node, time.Now(), time.Now(), nil),
			"%s was shown version %d of shard %d as %v, and the administrator as %v", as.Name, v.Number, v.Shard, got, whole.List)
	}
}

// readList returns a version with its list alone, and the node that gave it; nil if none did.
func (c caller) readList(ctx context.Context, first int, q client.Query) (_ *wire.Version, node int) {
	type answer struct {
		version *wire.Version
		node    int
	}
	q.List = true
	got, _ := client.Along(ctx, c.client, c.client.Route(first, client.NoNode), func(ctx context.Context, node int) (answer, error) {
		sent := time.Now()
		v, err := c.client.VersionAt(ctx, node, c.l.Exchange, q, new(bytes.Buffer))
		call := c.call(node, sent, time.Now(), err)
		if q.AdminToken != "" {
			c.l.recorder.ReadList(call, q.Shard, q.Number, v, err)
		} else if err == nil {
			bare := *v
			bare.HasList, bare.List, bare.Shared = false, nil, nil
			c.l.recorder.Read(call, q.Shard, q.Number, &bare, nil)
		}
		return answer{v, node}, err
	})
	return got.version, got.node
}
