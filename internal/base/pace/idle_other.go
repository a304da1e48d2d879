//go:build !linux

package pace

import "time"

func idleTime() (idle time.Duration, known bool) { return 0, false }
