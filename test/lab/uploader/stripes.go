package uploader

import (
	"context"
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

// Stripes are Uploaders that share a link, and a home. Each shard keeps to one of them, and so to its order.
type Stripes struct {
	uploaders []*Uploader
	// home and path are those of the site as a whole.
	home int
	path Path
}

// NewStripes makes n Uploaders that share o.Path. With zones too they send all shards to one node, as the Python client does.
func NewStripes(c *client.Client, o Options, n int) Stripes {
	s := Stripes{home: o.Home % c.Nodes(), path: o.Path}
	o.Path.BytesPerS /= float64(n)
	for range n {
		s.uploaders = append(s.uploaders, New(c, o))
	}
	return s
}

// Submit is that of the upload's Uploader.
func (s Stripes) Submit(up *Upload) { s.uploaders[int(up.Shard)%len(s.uploaders)].Submit(up) }

// Run runs every Uploader. If connected is not nil, the first opens its stream at once, and then calls that.
func (s Stripes) Run(ctx context.Context, connected func()) error {
	running, ctx := errgroup.WithContext(ctx)
	running.Go(func() error { return s.uploaders[0].Run(ctx, connected) })
	for _, u := range s.uploaders[1:] {
		running.Go(func() error { return u.Run(ctx, nil) })
	}
	return running.Wait()
}
