package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/lanternway/logitx/internal/wire"
)

// IssuerFile is where a set-up directory has the issuer of the operator's own certificates, if clients are to trust one.
func IssuerFile(dir string) string { return filepath.Join(dir, "public-ca.pem") }

// NewAdminCredentials rebuilds the built-in administrator's credentials from the nodes' files in a set-up directory.
// Their token is new, and no cluster knows it yet.
func NewAdminCredentials(dir, cluster string) (wire.Credentials, error) {
	admin := wire.Credentials{Format: wire.Format, Role: wire.RoleAdmin, Name: wire.BuiltInAdmin, Token: wire.NewToken()}
	nodes, err := readNodes(dir, cluster)
	if err != nil {
		return admin, err
	}
	issuer, err := os.ReadFile(IssuerFile(dir))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return admin, err
	}
	retired := knownRetirements(dir, cluster)
	for _, n := range nodes {
		if n.Succession < retired[n.Name] {
			continue
		}
		admin.Addresses = append(admin.Addresses, n.Self().Public)
		if n.PublicCertFile == "" || len(issuer) > 0 {
			admin.CA = n.CA + string(issuer)
		}
	}
	if len(admin.Addresses) == 0 {
		return admin, fmt.Errorf("no node's file is in %s, so the cluster's addresses are unknown\nNext: copy a node's file there, as NAME.json", dir)
	}
	return admin, nil
}

// AdminTokenHashBeside gives the built-in administrator's token as the files of the other nodes than name have it.
// It is zero, which no token matches, unless they agree. The authority's file has only the first token, which may have leaked.
func AdminTokenHashBeside(dir, cluster, name string) (wire.Digest, error) {
	nodes, err := readNodes(dir, cluster)
	var hashes []wire.Digest
	for _, n := range nodes {
		if n.Name != name {
			hashes = append(hashes, n.AdminTokenHash)
		}
	}
	if hashes = slices.Compact(hashes); len(hashes) != 1 {
		return wire.Digest{}, err
	}
	return hashes[0], err
}
