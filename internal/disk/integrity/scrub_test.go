package integrity

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestWhenFilesAreChecked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		since := func(moment time.Duration) bool { return time.Since(began) >= moment }
		var checks []string
		var failing atomic.Bool
		suspected := false
		scrub := Scrub[string]{
			Every: time.Hour, RetryAfter: time.Minute, Failing: &failing,
			Files: func() []string {
				if since(5*time.Minute) && !since(70*time.Minute) {
					return []string{"old", "new"}
				}
				return []string{"old"}
			},
			Suspects: func() []string {
				if suspected || !since(30*time.Minute) {
					return nil
				}
				suspected = true
				return []string{"old", "gone"}
			},
			Check: func(file string, failingSince time.Time) bool {
				check := fmt.Sprint(file, " at ", time.Since(began))
				if failing.Load() {
					check += fmt.Sprint(", failing since ", failingSince.Sub(began))
				}
				checks = append(checks, check)
				return !since(30*time.Minute) || since(32*time.Minute)
			},
		}
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Hour)
		defer cancel()
		scrub.Run(ctx)
		want := []string{
			"old at 0s", "new at 15m0s", "old at 30m0s",
			"old at 31m0s, failing since 30m0s", "old at 32m0s, failing since 30m0s", "old at 1h32m0s",
		}
		if !slices.Equal(checks, want) || failing.Load() {
			t.Errorf("the checks were %q, and failing is %v", checks, failing.Load())
		}
	})
}
