package config

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"

	"github.com/lanternway/logitx/internal/wire"
)

// LoadRevocations reads a file from "logitx revocations".
func LoadRevocations(path string) (*wire.Revocations, error) {
	list := new(wire.Revocations)
	if err := readJSON(path, "list of revocations", list, true); err != nil {
		return nil, err
	}
	if list.AuditEntries == 0 {
		return nil, fmt.Errorf(`%s was not written by "logitx revocations"`, path)
	}
	return list, nil
}

// AuthorityDigest names the cluster in a list of revocations.
func (n *Node) AuthorityDigest() wire.Digest { return sha256.Sum256([]byte(n.CA)) }

// CheckAuthority refuses a list from a cluster that is under another authority.
func CheckAuthority(list *wire.Revocations, authorityFile string) error {
	var a authority
	if err := readJSON(authorityFile, "certificate authority", &a, true); err != nil {
		return err
	}
	if list.Authority != sha256.Sum256([]byte(a.Certificate)) {
		return fmt.Errorf("the revocations are another cluster's than %s\nNext: give this cluster's list, or leave out --revocations", authorityFile)
	}
	return nil
}

// RevocationsDigest is how the founders' files name a list, which must be the same for all of them. It is zero for nil.
func RevocationsDigest(list *wire.Revocations) wire.Digest {
	if list == nil {
		return wire.Digest{}
	}
	text, _ := json.Marshal(list) // it came from JSON
	return sha256.Sum256(text)
}
