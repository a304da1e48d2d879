package config

import (
	"crypto"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"errors"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/lanternway/logitx/internal/wire"
)

// A Signer gives the authority's consent to changes of nodes.
type Signer struct {
	// Cluster is the one that the authority is for.
	Cluster string
	key     crypto.Signer
	serial  uint64
}

// LoadSigner reads the authority in a set-up directory. The file must be writable, since it has to note what it consents to.
func LoadSigner(dir string) (*Signer, error) {
	a, err := readAuthority(dir)
	if err != nil {
		return nil, err
	}
	path, err := filepath.EvalSymlinks(AuthorityFile(dir))
	if err != nil {
		return nil, err
	}
	if err := unix.Access(filepath.Dir(path), unix.W_OK); err != nil {
		return nil, fmt.Errorf("%s cannot be rewritten: %w", path, err)
	}
	pair, err := a.TLS()
	if err != nil {
		return nil, fmt.Errorf("reading the certificate authority: %w", err)
	}
	key, _ := pair.PrivateKey.(crypto.Signer) // every key that TLS parses is one
	return &Signer{Cluster: a.Cluster, key: key, serial: a.serial(dir)}, nil
}

// serial is the highest succession that a set-up directory knows of, whichever incarnation has issued it.
// The authority's file may be an older copy, so the nodes' files count too.
func (a authority) serial(dir string) uint64 {
	serial := wire.FirstSuccessionIn(a.LastIncarnation)
	for _, successions := range []map[string]uint64{a.Successions, knownRetirements(dir, a.Cluster)} {
		for _, succession := range successions {
			serial = max(serial, succession)
		}
	}
	nodes, _ := readNodes(dir, a.Cluster) // the caller finds out when it edits them
	for _, n := range nodes {
		serial = max(serial, n.Succession)
	}
	return serial
}

// Sign gives the wire.SignatureHeader of a request.
func (s *Signer) Sign(r wire.SignedRequest) (string, error) {
	digest := sha256.Sum256(signedText(s.Cluster, r, s.serial))
	signature, err := s.key.Sign(rand.Reader, digest[:], crypto.SHA256)
	return fmt.Sprintf("%d.%s", s.serial, base64.RawURLEncoding.EncodeToString(signature)), err
}

// CheckSignature returns the serial in such a header, if this cluster's authority has made it for the request.
func (n *Node) CheckSignature(r wire.SignedRequest, header string) (serial uint64, _ error) {
	number, encoded, _ := strings.Cut(header, ".")
	serial, serialErr := strconv.ParseUint(number, 10, 64)
	signature, signatureErr := base64.RawURLEncoding.DecodeString(encoded)
	if serialErr != nil || signatureErr != nil {
		return 0, errors.New("it is not a serial and a signature")
	}
	block, _ := pem.Decode([]byte(n.CA))
	if block == nil {
		return 0, errors.New("the node's file has no certificate authority")
	}
	ca, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return 0, err
	}
	return serial, ca.CheckSignature(x509.ECDSAWithSHA256, signedText(n.Cluster, r, serial), signature)
}

// signedText cannot be read as a certificate, which is all else that the key signs.
// It names the cluster because a restored one has the same key.
func signedText(cluster string, r wire.SignedRequest, serial uint64) []byte {
	return fmt.Appendf(nil, "logitx change of nodes\n%s\n%s %s\n%x\n%d%s", cluster, r.Method, r.Path, r.TokenHash[:], serial, r.Rest)
}
