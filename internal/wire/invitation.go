package wire

import (
	"bytes"
	"compress/zlib"
	"encoding/base64"
	"encoding/json"
	"errors"
	"io"
	"strings"
)

// Invitation lets the holder of a secret give a site a new token, once. It needs level 1.
type Invitation struct {
	SecretHash Digest   `json:"secret_hash"`
	Lifetime   Duration `json:"lifetime"`
}

// NoToken is the token hash of a site that has been enrolled by this invitation, until it joins.
// Half of it is zeros, so nobody can find a token that has it.
func (i *Invitation) NoToken() Digest {
	hash := i.SecretHash
	clear(hash[len(hash)/2:])
	return hash
}

// IsNoToken is true of what NoToken gives.
func (d Digest) IsNoToken() bool { return d == (&Invitation{SecretHash: d}).NoToken() }

// Code is all that a site needs in order to join. It has the authority itself, so that no connection is ever made without it.
type Code struct {
	Exchange  string   `json:"exchange"`
	Name      string   `json:"name"`
	Addresses []string `json:"addresses"`
	CA        string   `json:"ca"`
	Secret    string   `json:"secret"`
}

// CodePrefix names the format of a code's text, and lets secret scanners find one.
const CodePrefix = "lxi1_"

// Text is one word, which has a checksum.
func (c Code) Text() (string, error) {
	var packed bytes.Buffer
	w := zlib.NewWriter(&packed)
	err := errors.Join(json.NewEncoder(w).Encode(c), w.Close())
	return CodePrefix + base64.RawURLEncoding.EncodeToString(packed.Bytes()), err
}

// ParseCode is the inverse of Text.
func ParseCode(text string) (c Code, err error) {
	encoded, isCode := strings.CutPrefix(strings.TrimSpace(text), CodePrefix)
	if !isCode {
		return c, errors.New("it is not an invitation")
	}
	r, err := zlib.NewReader(base64.NewDecoder(base64.RawURLEncoding, strings.NewReader(encoded)))
	if err != nil {
		return c, err
	}
	const longest = 1 << 20
	err = json.NewDecoder(io.LimitReader(r, longest)).Decode(&c)
	return c, err
}
