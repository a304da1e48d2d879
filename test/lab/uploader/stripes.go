package uploader

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/logitx/internal/cli/client"
)

// Stripes is how many streams it takes to keep the link full. On a long path, one TCP connection that
// loses two packets in a row takes many seconds to regain its speed; a second takes up the slack.
func (p Path) Stripes() int {
	if p.BytesPerS > 0 && p.RTT >= 300*time.Millisecond {
		return 2
	}
	return 1
}

// Stripes are Uploaders that share a link. Each shard keeps to one of them, and so to its order.
type Stripes struct {
	uploaders   []*Uploader
	byPartition []*Uploader
	// home and path are those of the site as a whole.
	home int
	path Path
}

// NewStripes makes n Uploaders that share o.Path. If the client has learnt of zones and the link is fast, it instead
// makes one for each node in the zone of o.Home. On a slow link, more connections would cost more than they save.
func NewStripes(c *client.Client, o Options, n int) (s Stripes) {
	zones, home := c.Layout(), o.Home%c.Nodes()
	s.home = home
	s.path = o.Path
	if len(zones) == 0 || o.Path.BytesPerS > 0 {
		o.Path.BytesPerS /= float64(n)
		for range n {
			s.uploaders = append(s.uploaders, New(c, o))
		}
		s.byPartition = s.uploaders
		return s
	}
	for partition, holder := range zones[zones.ZoneOf(home)] {
		if o.Home = holder; holder == client.NoNode {
			o.Home = home
		}
		at := slices.IndexFunc(s.uploaders, func(u *Uploader) bool { return u.Home == o.Home })
		if at < 0 {
			at, s.uploaders = len(s.uploaders), append(s.uploaders, New(c, o))
			s.uploaders[at].spares = zones.Holders(uint32(partition), home)
		}
		s.byPartition = append(s.byPartition, s.uploaders[at])
	}
	return s
}

// Submit is that of the upload's Uploader.
func (s Stripes) Submit(up *Upload) { s.byPartition[int(up.Shard)%len(s.byPartition)].Submit(up) }

// Run runs every Uploader. If connected is not nil, it opens a stream to each of their homes at once, and then calls that.
func (s Stripes) Run(ctx context.Context, connected func()) error {
	running, ctx := errgroup.WithContext(ctx)
	var waiting atomic.Int32
	waiting.Store(int32(len(s.uploaders)))
	one := func() {
		if waiting.Add(-1) == 0 {
			connected()
		}
	}
	for i, u := range s.uploaders {
		opened := one
		if connected == nil {
			opened = nil
		} else if i > 0 && u.Home == s.uploaders[0].Home {
			opened = nil
			one()
		}
		running.Go(func() error { return u.Run(ctx, opened) })
	}
	return running.Wait()
}
