// Package pace has the two waits that a context can end, times work, and fits a process's threads to its quota.
package pace

import (
	"context"
	"time"
)

// Sleep waits for d or until ctx ends, and is false if it has ended.
func Sleep(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// Every calls f at each interval until ctx ends. Calls that f has no time for are left out.
func Every(ctx context.Context, interval time.Duration, f func()) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			f()
		case <-ctx.Done():
			return
		}
	}
}
