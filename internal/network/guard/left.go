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
