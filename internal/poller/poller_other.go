//go:build !linux

package poller

import "net"

// Listener returns inner as it is.
func Listener(inner net.Listener) net.Listener { return inner }
