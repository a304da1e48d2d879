package guard

import (
	"context"
	"net"
)

// ConnOf returns the connection that a request came on, or nil if no Port accepted it.
func ConnOf(ctx context.Context) *Conn {
	outer, _ := ctx.Value(connKey{}).(net.Conn)
	return Of(outer)
}

// HasLeft says whether the caller of a request has closed its connection, however much of the body is still unread.
func HasLeft(ctx context.Context) bool {
	c := ConnOf(ctx)
	return c != nil && hungUp(c.Conn)
}

// InFlight says whether what was written to c has yet to reach the other end. If that cannot be known, it says yes.
func InFlight(c *Conn) bool { return c == nil || inFlight(c.Conn) }
