// Package pki is a cluster's own certificate authority.
package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	year = 365 * 24 * time.Hour
	// The authority is in every site's credentials, so replacing it means visiting every site.
	authorityLife = 20 * year
	// Apple's systems refuse a server certificate of more than 825 days.
	nodeLife = 2 * year
	// A clinic's box may come back from a power cut with a clock that is far behind.
	backdate = 60 * 24 * time.Hour
)

// Pair is a certificate and its private key, as PEM.
type Pair struct {
	Certificate string `json:"certificate"`
	Key         string `json:"key"`
}

// TLS parses the pair.
func (p Pair) TLS() (*tls.Certificate, error) {
	c, err := tls.X509KeyPair([]byte(p.Certificate), []byte(p.Key))
	return &c, err
}

// Pool parses PEM certificates into roots of trust.
func Pool(certificates string) (*x509.CertPool, error) {
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM([]byte(certificates)) {
		return nil, errors.New("the certificate authority is not a PEM certificate")
	}
	return pool, nil
}

// Authority signs the certificates of one cluster's nodes.
type Authority struct{ Pair }

// NewAuthority makes the authority of a new cluster.
func NewAuthority(cluster string) (Authority, error) {
	pair, err := sign(&x509.Certificate{
		Subject:  pkix.Name{Organization: []string{"logitx"}, CommonName: "logitx cluster " + cluster},
		KeyUsage: x509.KeyUsageCertSign,
		IsCA:     true, MaxPathLenZero: true,
	}, nil, authorityLife, nil)
	return Authority{pair}, err
}

// Peer issues the certificate by which other nodes know this one, as a client and as a server.
// The cluster and the succession tell it from the certificates of other machines of that name.
func (a Authority) Peer(cluster, node string, succession uint64) (Pair, error) {
	return a.issue(peerCertificate(cluster, node, succession), nil)
}

// PeerAgain is Peer for a machine that keeps the key which it has.
func (a Authority) PeerAgain(old Pair, cluster, node string, succession uint64) (Pair, error) {
	c, err := old.TLS()
	if err != nil {
		return Pair{}, err
	}
	key, _ := c.PrivateKey.(*ecdsa.PrivateKey)
	return a.issue(peerCertificate(cluster, node, succession), key)
}

func peerCertificate(cluster, node string, succession uint64) *x509.Certificate {
	return &x509.Certificate{
		Subject:     pkix.Name{OrganizationalUnit: []string{cluster}, CommonName: node, SerialNumber: strconv.FormatUint(succession, 10)},
		DNSNames:    []string{node},
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
}

// IsPeerOf says whether Peer made a certificate for this cluster.
func IsPeerOf(c *x509.Certificate, cluster string) bool {
	return slices.Contains(c.Subject.OrganizationalUnit, cluster)
}

// Succession is the number that Peer put into a certificate, or 0 if it has none.
func Succession(c *x509.Certificate) uint64 {
	succession, _ := strconv.ParseUint(c.Subject.SerialNumber, 10, 64)
	return succession
}

// Public issues the certificate that a node shows to sites. It cannot be used to call on another node.
// The cluster and the succession let a site tell whether it is among the wire.Retirements.
// It also lists those that are known by now, so that a client has the authority's word for them from any one node.
func (a Authority) Public(cluster, node string, succession uint64, retired map[string]uint64, hosts ...string) (Pair, error) {
	c := &x509.Certificate{
		Subject:     pkix.Name{Organization: []string{cluster}, CommonName: "logitx " + node, SerialNumber: strconv.FormatUint(succession, 10)},
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			c.IPAddresses = append(c.IPAddresses, ip)
		} else {
			c.DNSNames = append(c.DNSNames, host)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(retired)) {
		c.URIs = append(c.URIs, &url.URL{Scheme: "urn", Opaque: fmt.Sprintf("%s%s:%d", revokedPrefix, name, retired[name])})
	}
	return a.issue(c, nil)
}

const revokedPrefix = "logitx:ended:"

// Retired gives the retirements that Public has put into a certificate.
func Retired(c *x509.Certificate) map[string]uint64 {
	retired := map[string]uint64{}
	for _, uri := range c.URIs {
		if entry, ok := strings.CutPrefix(uri.Opaque, revokedPrefix); ok {
			name, number, _ := strings.Cut(entry, ":")
			retired[name], _ = strconv.ParseUint(number, 10, 64)
		}
	}
	return retired
}

// Machine gives the cluster and the node that Public or Peer made a certificate for. Both are empty for any other.
func Machine(c *x509.Certificate) (cluster, node string) {
	clusters := slices.Concat(c.Subject.Organization, c.Subject.OrganizationalUnit)
	if _, err := strconv.ParseUint(c.Subject.SerialNumber, 10, 64); err != nil || len(clusters) == 0 {
		return "", ""
	}
	return clusters[0], strings.TrimPrefix(c.Subject.CommonName, "logitx ")
}

func (a Authority) issue(c *x509.Certificate, key *ecdsa.PrivateKey) (Pair, error) {
	signer, err := a.TLS()
	if err != nil {
		return Pair{}, fmt.Errorf("reading the certificate authority: %w", err)
	}
	c.KeyUsage = x509.KeyUsageDigitalSignature
	return sign(c, key, nodeLife, signer)
}

// sign gives c the key, or a new one if that is nil, and signs it; with no signer, by that key itself.
func sign(c *x509.Certificate, key *ecdsa.PrivateKey, life time.Duration, signer *tls.Certificate) (_ Pair, err error) {
	if key == nil {
		if key, err = ecdsa.GenerateKey(elliptic.P256(), rand.Reader); err != nil {
			return Pair{}, err
		}
	}
	if signer == nil {
		signer = &tls.Certificate{Leaf: c, PrivateKey: key}
	}
	now := time.Now()
	c.NotBefore, c.NotAfter, c.BasicConstraintsValid = now.Add(-backdate), now.Add(life), true
	der, err := x509.CreateCertificate(rand.Reader, c, signer.Leaf, key.Public(), signer.PrivateKey)
	if err != nil {
		return Pair{}, fmt.Errorf("signing a certificate for %s: %w", c.Subject.CommonName, err)
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return Pair{}, err
	}
	return Pair{Certificate: encode("CERTIFICATE", der), Key: encode("PRIVATE KEY", keyDER)}, nil
}

func encode(kind string, der []byte) string {
	return string(pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}))
}
