package guard

import "syscall"

// A node divides its open-file limit among its ports. What is left, about a sixth, is for its disk and for the
// connections of real peers, and no caller can take it.

// PublicConnections is the public port's part of the open-file limit.
func PublicConnections() int { return min(openFileLimit()/4*3, 1<<16) }

// PeerConnections is the peer port's part, for callers that have shown no certificate yet.
func PeerConnections() int { return min(openFileLimit()/16, 2048) }

// MonitorConnections is the monitoring port's part.
func MonitorConnections() int { return min(openFileLimit()/32, 512) }

func openFileLimit() int {
	const ample = 1 << 20
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) != nil {
		return ample
	}
	return int(min(files.Cur, ample))
}
