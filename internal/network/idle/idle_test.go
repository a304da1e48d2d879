package idle

import (
	"context"
	"errors"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAConnectionInAKnownStateIsUsedAgain(t *testing.T) {
	for name, c := range map[string]struct {
		call  func(p *Pool, end func()) error
		after time.Duration
		kept  bool
	}{
		"after a success":    {func(*Pool, func()) error { return nil }, MaxAge - 1, true},
		"unused for long":    {func(*Pool, func()) error { return nil }, MaxAge, false},
		"after a failure":    {func(*Pool, func()) error { return errors.New("cut") }, 0, false},
		"the context ended":  {func(_ *Pool, end func()) error { end(); return nil }, 0, false},
		"the pool is closed": {func(p *Pool, _ func()) error { p.Close(); return nil }, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var p Pool
				var far []net.Conn
				dial := func() (net.Conn, error) {
					near, other := net.Pipe()
					far = append(far, other)
					return near, nil
				}
				ctx, end := context.WithCancel(t.Context())
				defer end()
				_ = p.Call(ctx, dial, func(*Conn) error { return c.call(&p, end) })
				time.Sleep(c.after)
				_ = p.Call(t.Context(), dial, func(*Conn) error { return nil })

				_ = far[0].SetReadDeadline(time.Now().Add(time.Second))
				_, err := far[0].Read(make([]byte, 1))
				if open := err != io.EOF; open != c.kept || (len(far) == 1) != c.kept {
					t.Errorf("%d dials, and the first connection is open: %v", len(far), open)
				}
			})
		})
	}
}
