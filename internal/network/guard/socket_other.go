//go:build !linux

package guard

import "net"

func hungUp(net.Conn) bool { return false }

func unacknowledgedBytes(net.Conn) int { return 0 }

func hasUnread(net.Conn) bool { return false }

// LimitUnsent does nothing, except on Linux.
func LimitUnsent(*net.TCPListener, int) error { return nil }
