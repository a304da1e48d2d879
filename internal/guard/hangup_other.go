//go:build !linux

package guard

import "net"

func hungUp(net.Conn) bool { return false }
