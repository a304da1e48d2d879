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
	if list.Acts == 0 {
		return nil, fmt.Errorf(`%s was not written by "logitx revocations"`, path)
	}
	return list, nil
}

// RevocationsDigest is how the founders' files name a list, which must be the same for all of them. It is zero for nil.
func RevocationsDigest(list *wire.Revocations) wire.Digest {
	if list == nil {
		return wire.Digest{}
	}
	text, _ := json.Marshal(list) // it came from JSON
	return sha256.Sum256(text)
}
