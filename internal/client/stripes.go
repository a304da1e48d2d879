package client

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"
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
type Stripes []*Uploader

// NewStripes makes n Uploaders that share o.Path.
func (c *Client) NewStripes(o UploaderOptions, n int) Stripes {
	o.Path.BytesPerS /= float64(n)
	stripes := make(Stripes, n)
	for i := range stripes {
		stripes[i] = c.NewUploader(o)
	}
	return stripes
}

// Submit is that of the upload's Uploader.
func (s Stripes) Submit(up *Upload) { s[int(up.Shard)%len(s)].Submit(up) }

// Run runs every Uploader; connected is the first one's.
func (s Stripes) Run(ctx context.Context, connected func()) error {
	others, ctx := errgroup.WithContext(ctx)
	for _, u := range s[1:] {
		others.Go(func() error { return u.Run(ctx, nil) })
	}
	others.Go(func() error { return s[0].Run(ctx, connected) })
	return others.Wait()
}
