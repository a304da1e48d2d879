package probe

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"strings"
)

// onlyHTTP1 offers every node HTTP/2 first, as a browser does.
func onlyHTTP1(t *trial) {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(t.admin.CA))
	dialer := tls.Dialer{Config: &tls.Config{RootCAs: roots, NextProtos: []string{"h2", "http/1.1"}}}
	for _, address := range t.admin.Addresses {
		connection, err := dialer.DialContext(t.ctx, "tcp", strings.TrimPrefix(address, "https://"))
		t.must(err)
		chosen := connection.(*tls.Conn).ConnectionState().NegotiatedProtocol
		connection.Close()
		if chosen == "h2" {
			t.must(fmt.Errorf("%s chose HTTP/2", address))
		}
	}
}
