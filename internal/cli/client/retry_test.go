package client

import (
	"context"
	"crypto/tls"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

func TestAtAnyNode(t *testing.T) {
	const hangs = time.Hour
	type node struct {
		takes time.Duration
		// errs are its answers in turn; the last one repeats.
		errs []error
	}
	var (
		up        = node{0, []error{nil}}
		down      = node{0, []error{errors.New("connection refused")}}
		paused    = node{hangs, []error{nil}}
		untrusted = node{0, []error{&tls.CertificateVerificationError{Err: errors.New("unknown authority")}}}
		noQuorum  = wire.Refuse(wire.NoQuorum, "cut off")
	)
	for name, c := range map[string]struct {
		nodes [3]node
		after time.Duration
		want  string // the answering node, or part of the error
	}{
		"dead and cut-off nodes cost nothing": {[3]node{down, {0, []error{noQuorum}}, up}, 0, "c"},
		"a paused node costs the patience":    {[3]node{paused, up, up}, time.Second, "b"},
		"a slow call is left to finish":       {[3]node{{5 * time.Second, []error{nil}}, paused, paused}, 5 * time.Second, "a"},
		"an election is waited out":           {[3]node{down, {0, []error{noQuorum, noQuorum, nil}}, down}, 400 * time.Millisecond, "b"},
		"overload is obeyed at every node":    {[3]node{{0, []error{wire.Refuse(wire.Overloaded, "")}}, up, up}, time.Second, "b"},
		"a final refusal ends it":             {[3]node{{0, []error{wire.Refuse(wire.Exists, "")}}, up, up}, 0, "exists"},
		"certificates are not waited for":     {[3]node{untrusted, untrusted, untrusted}, 0, "unknown authority"},
		"the end names every node":            {[3]node{paused, down, {0, []error{noQuorum}}}, time.Minute, "a: no reply\n  b: connection refused\n  c: no_quorum"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				addresses := []string{"a", "b", "c"}
				client, _ := New(wire.Credentials{Addresses: addresses}, Options{})
				client.preferred.Store(0)
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				start := time.Now()
				got, err := AtAnyNode(ctx, client, func(ctx context.Context, i int) (string, error) {
					n := &c.nodes[i]
					select {
					case <-ctx.Done():
						return "", ctx.Err()
					case <-time.After(n.takes):
					}
					err := n.errs[0]
					if len(n.errs) > 1 {
						n.errs = n.errs[1:]
					}
					return addresses[i], err
				})
				if err != nil && len(c.want) > 1 {
					got = err.Error()
				}
				if !strings.Contains(got, c.want) || time.Since(start) != c.after {
					t.Errorf("got %q, %v after %v; want %q after %v", got, err, time.Since(start), c.want, c.after)
				}
			})
		})
	}
}
