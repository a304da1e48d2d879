package guard

import (
	"context"
	"crypto/tls"
)

// HasLeft says whether the caller of a request has closed its connection, however much of the body is still unread.
func HasLeft(ctx context.Context) bool {
	secure, ok := ctx.Value(connKey{}).(*tls.Conn)
	if !ok {
		return false
	}
	c := Of(secure)
	return c != nil && hungUp(c.Conn)
}

// ConnOf gives the connection of a request, or nil if no Port has accepted it.
func ConnOf(ctx context.Context) *Conn { return connOf(ctx) }

// HasDelivered says whether the other end has acknowledged all that was written. It is true if that cannot be known.
func (c *Conn) HasDelivered() bool { return unacknowledgedBytes(c.Conn) == 0 }
