//go:build !linux

package guard

import "net"

func hungUp(net.Conn) bool { return false }

func inFlight(net.Conn) bool { return true }

// LimitUnsent does nothing, except on Linux.
func LimitUnsent(*net.TCPListener, int) error { return nil }

func cork(net.Conn, bool) {}
