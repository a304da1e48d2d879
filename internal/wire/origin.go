package wire

import (
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"
)

// These are headers, and not fields of a frame, so they cost a slow link a few bytes for a whole request,
// and a node of level 0 ignores them.
const (
	// ForHeader holds the MadeFor of every upload, lookup or score in a site's request.
	ForHeader = "Logitx-For"
	// HistoryHeader holds the incarnation with whose appended classes and shards the site has compared its model.
	HistoryHeader = "Logitx-History"
	// ReplacesHeader holds, for each upload or lookup in turn, the version of the receipt that it once had, or 0.
	ReplacesHeader = "Logitx-Replaces"
	// SeenHeader holds the latest Seen that the caller has been given.
	SeenHeader = "Logitx-Seen"
)

// A Mark is 48 bits that tell one thing from another of its kind. It guards against accidents, not lies. 0 says nothing.
type Mark uint64

const markDigits = 12

// MarkOf is the first 12 digits of a digest.
func MarkOf(d Digest) Mark { return Mark(binary.BigEndian.Uint64(d[:]) >> (64 - 4*markDigits)) }

func (m Mark) String() string { return fmt.Sprintf("%0*x", markDigits, uint64(m)) }

// MarshalText implements encoding.TextMarshaler.
func (m Mark) MarshalText() ([]byte, error) { return []byte(m.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (m *Mark) UnmarshalText(text []byte) error {
	n, err := strconv.ParseUint(string(text), 16, 4*markDigits)
	if err != nil || len(text) != markDigits {
		return fmt.Errorf("%.40q is not %d hexadecimal digits", text, markDigits)
	}
	*m = Mark(n)
	return nil
}

// MadeFor is what a site says of the model behind its predictions. The zero value says nothing.
type MadeFor struct {
	// Identity is that of the exchange whose generation the model has. It differs between clusters, and survives a restore.
	Identity Mark `json:",omitempty"`
	// Reference is the mark of the manifest whose items were predicted.
	Reference Mark `json:",omitempty"`
	// Fixed is as in Model.
	Fixed bool `json:",omitempty"`
}

// String gives the value of ForHeader.
func (f MadeFor) String() string {
	var parts []string
	if f.Identity != 0 {
		parts = append(parts, "id="+f.Identity.String())
	}
	if f.Reference != 0 {
		parts = append(parts, "ref="+f.Reference.String())
	}
	if f.Fixed {
		parts = append(parts, "fixed")
	}
	return strings.Join(parts, ",")
}

// ParseMadeFor is the inverse of String. It refuses a part that it does not know, since that may be a condition.
func ParseMadeFor(header string) (f MadeFor, err error) {
	for part := range strings.FieldsFuncSeq(header, func(r rune) bool { return r == ',' || r == ' ' }) {
		switch key, value, _ := strings.Cut(part, "="); {
		case key == "id":
			err = f.Identity.UnmarshalText([]byte(value))
		case key == "ref":
			err = f.Reference.UnmarshalText([]byte(value))
		case part == "fixed":
			f.Fixed = true
		default:
			err = fmt.Errorf("%.40q is none of id=, ref= and fixed", part)
		}
		if err != nil {
			return MadeFor{}, Refuse(Malformed, "in %s, %v", ForHeader, err)
		}
	}
	return f, nil
}

// Replaces is the value of ReplacesHeader.
type Replaces []uint64

// ParseReplaces reads numbers with commas between them.
func ParseReplaces(header string) (versions Replaces, _ error) {
	if header == "" {
		return nil, nil
	}
	for field := range strings.SplitSeq(header, ",") {
		version, err := strconv.ParseUint(strings.TrimSpace(field), 10, 64)
		if err != nil {
			return nil, Refuse(Malformed, "%s must be versions with commas between them, unlike %.40q", ReplacesHeader, field)
		}
		versions = append(versions, version)
	}
	return versions, nil
}

// At gives the version for the upload with this index in its request. It is 0 past the end of the list.
func (r Replaces) At(index int) uint64 {
	if index >= len(r) {
		return 0
	}
	return r[index]
}

// Seen is a generation, with the proof that the cluster gave beside it.
type Seen struct {
	Generation uint32
	Proof      uint64
}

// String gives the value of SeenHeader.
func (s Seen) String() string { return fmt.Sprintf("%d.%d", s.Generation, s.Proof) }

// ParseSeen is the inverse of String.
func ParseSeen(header string) (Seen, error) {
	before, after, _ := strings.Cut(header, ".")
	generation, generationErr := strconv.ParseUint(before, 10, 32)
	proof, proofErr := strconv.ParseUint(after, 10, 64)
	if generationErr != nil || proofErr != nil {
		return Seen{}, Refuse(Malformed, "%s must be a generation, a dot and its generation_proof, unlike %.40q", SeenHeader, header)
	}
	return Seen{Generation: uint32(generation), Proof: proof}, nil
}
