package wire

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// Digest is a SHA-256, written in hex.
type Digest [sha256.Size]byte

func (d Digest) String() string { return hex.EncodeToString(d[:]) }

// MarshalText implements encoding.TextMarshaler.
func (d Digest) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, d[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Digest) UnmarshalText(text []byte) error {
	if len(text) != 2*len(d) {
		return fmt.Errorf("a digest has %d hex digits, not %d", 2*len(d), len(text))
	}
	_, err := hex.Decode(d[:], text)
	return err
}

// Duration is written as a string such as "1.5s".
type Duration time.Duration

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(time.Duration(d).String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	v, err := time.ParseDuration(string(text))
	*d = Duration(v)
	return err
}

// NewToken makes a bearer token. The prefix lets secret scanners find one that has leaked.
func NewToken() string { return "lx_" + rand.Text() }

// HashToken gives the form in which the cluster knows a token. Tokens are random, so a fast hash is enough.
func HashToken(token string) Digest { return sha256.Sum256([]byte(token)) }

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// CheckName refuses a name that could not stand in a URL, a file name or a receipt id.
func CheckName(what, name string) *Refusal {
	if !namePattern.MatchString(name) {
		return Refuse(Malformed, "%s name %.80q must be 1 to 63 letters, digits, dots, dashes or underscores, starting with a letter or digit", what, name)
	}
	return nil
}

// ReceiptID names a receipt by the version that it created, which no other receipt shares.
type ReceiptID struct {
	Exchange string
	Shard    uint32
	Version  uint64
	Site     string
}

func (id ReceiptID) String() string { return string(id.Append(make([]byte, 0, 64))) }

// Append appends the id as String gives it.
func (id ReceiptID) Append(b []byte) []byte {
	b = strconv.AppendUint(append(append(b, id.Exchange...), ':'), uint64(id.Shard), 10)
	b = strconv.AppendUint(append(b, ':'), id.Version, 10)
	return append(append(b, ':'), id.Site...)
}

// ParseReceiptID is the inverse of String.
func ParseReceiptID(s string) (ReceiptID, error) {
	if parts := strings.Split(s, ":"); len(parts) == 4 {
		shard, err1 := strconv.ParseUint(parts[1], 10, 32)
		version, err2 := strconv.ParseUint(parts[2], 10, 64)
		if err1 == nil && err2 == nil {
			return ReceiptID{parts[0], uint32(shard), version, parts[3]}, nil
		}
	}
	return ReceiptID{}, Refuse(Malformed, "%.200q is not a receipt id (exchange:shard:version:site)", s)
}
