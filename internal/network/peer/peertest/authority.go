// Package peertest makes certificates for tests of what runs between nodes.
package peertest

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"strconv"
	"testing"
	"time"
)

// Authority is the certificate authority of one test cluster.
type Authority struct {
	t    testing.TB
	cert *x509.Certificate
	key  ed25519.PrivateKey
}

// NewAuthority makes an authority that no other trusts.
func NewAuthority(t testing.TB) *Authority {
	a := &Authority{t: t}
	a.cert, a.key = a.issue(&x509.Certificate{
		Subject: pkix.Name{CommonName: "authority"}, IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
	})
	return a
}

// TLS returns what peer.Listen needs for the named node.
func (a *Authority) TLS(node string) *tls.Config { return a.TLSOfSuccessor(node, 0) }

// TLSOfSuccessor is TLS for a machine that takes the name of a retired one.
func (a *Authority) TLSOfSuccessor(node string, succession uint64) *tls.Config {
	cert, key := a.issue(&x509.Certificate{DNSNames: []string{node}, Subject: pkix.Name{SerialNumber: strconv.FormatUint(succession, 10)}})
	pool := x509.NewCertPool()
	pool.AddCert(a.cert)
	return &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{cert.Raw}, PrivateKey: key}},
		RootCAs:      pool,
		ClientCAs:    pool,
		MinVersion:   tls.VersionTLS13,
	}
}

// TLSByIntermediate is TLS for a node whose certificate was signed by an intermediate authority, which it sends along.
func (a *Authority) TLSByIntermediate(node string) *tls.Config {
	intermediate := &Authority{t: a.t}
	intermediate.cert, intermediate.key = a.issue(&x509.Certificate{
		Subject: pkix.Name{CommonName: "intermediate"}, IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
	})
	own := intermediate.TLS(node).Certificates[0]
	own.Certificate = append(own.Certificate, intermediate.cert.Raw)
	config := a.TLS(node)
	config.Certificates = []tls.Certificate{own}
	return config
}

func (a *Authority) issue(template *x509.Certificate) (*x509.Certificate, ed25519.PrivateKey) {
	public, key, err := ed25519.GenerateKey(rand.Reader)
	if err != nil {
		a.t.Fatal(err)
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-time.Hour), time.Now().Add(24*time.Hour)
	parent, signer := a.cert, a.key
	if parent == nil {
		parent, signer = template, key
	}
	der, err := x509.CreateCertificate(rand.Reader, template, parent, public, signer)
	if err != nil {
		a.t.Fatal(err)
	}
	cert, err := x509.ParseCertificate(der)
	if err != nil {
		a.t.Fatal(err)
	}
	return cert, key
}
