package wire

import (
	"errors"
	"fmt"
	"slices"
)

// LabelForm says which labels a version carries.
type LabelForm uint8

// The forms.
const (
	NoLabels LabelForm = iota
	ExactLabels
	CompactLabels
)

var labelForms = [...]string{"none", "exact", "compact"}

func (f LabelForm) String() string { return labelForms[f] }

// ParseLabelForm is the inverse of String.
func ParseLabelForm(s string) (LabelForm, error) {
	for f, name := range labelForms {
		if s == name {
			return LabelForm(f), nil
		}
	}
	return 0, Refuse(Malformed, "labels=%.40q; use exact, compact or none", s)
}

// Version is one consensus version of a shard.
type Version struct {
	Shard      uint32
	Number     uint64
	Generation uint32
	Rule       Rule
	Shape      Shape
	// Receipts is the length of the list, whether or not it is carried.
	Receipts int
	// Present has a 1 for each class that has weight.
	Present []byte
	Form    LabelForm
	// Labels is as on the wire: little-endian 16-bit labels, or packed values.
	Labels  []byte
	HasList bool
	// The list is in one of these three. If there are Changes, they are what the binary form carries.
	List    []Listed
	Shared  *SharedList
	Changes *ListChanges
	// For, unless nil, has List or Shared withheld as they are encoded. Changes must have been made for it.
	For *Participant
}

// Listed is one receipt of a version's list.
type Listed struct {
	Site       string
	Version    uint64
	Revision   uint64
	Generation uint32
	// Calibration names the map that is applied to the upload's values.
	Calibration CalibrationID
	// Pool is HospitalPool for a hospital. For a clinic it is the pool of its region, from 1 to MaxPools.
	Pool uint8
	// Group is below HospitalGroups. It says which hospitals share a voice on a shard that has more than HospitalGroups
	// of them. It is 0 for a clinic.
	Group uint8
	// Positives holds codes, after caps.
	Positives, Quality []byte
}

// These bound the voices of a version.
const (
	HospitalPool   = 0
	MaxPools       = 16
	HospitalGroups = 16
)

const (
	versionHeaderBytes = 36
	listedHeaderBytes  = 31
	poolAt, groupAt    = 28, 29
	// listFollows is the header's third byte if there is a list. Lists without calibrations and pools had 1 there.
	listFollows = 2
	// changesFollow is that byte if the list is given by its changes.
	changesFollow = 3
)

// Lists says whether the version's whole list has the receipt with this version.
func (v *Version) Lists(receipt uint64) bool {
	if v.Shared != nil {
		return v.Shared.Lists(receipt)
	}
	return slices.ContainsFunc(v.List, func(r Listed) bool { return r.Version == receipt })
}

// EncodedBytes is the length of the binary form.
func (v *Version) EncodedBytes() int {
	bytes := versionHeaderBytes + len(v.Present) + len(v.Labels)
	switch {
	case v.Changes != nil:
		return bytes + v.Changes.encodedBytes()
	case v.Shared != nil:
		return bytes + v.Shared.lineBytes
	}
	for i := range v.List {
		bytes += v.List[i].LineBytes()
	}
	return bytes
}

// LineBytes is the length of the receipt's binary form.
func (r *Listed) LineBytes() int {
	return listedHeaderBytes + len(r.Site) + len(r.Positives) + len(r.Quality)
}

// AppendLine appends the receipt's binary form.
func (r *Listed) AppendLine(dst []byte) []byte {
	dst = le.AppendUint32(le.AppendUint64(le.AppendUint64(dst, r.Version), r.Revision), r.Generation)
	dst = le.AppendUint64(dst, uint64(r.Calibration))
	dst = append(dst, r.Pool, r.Group)
	dst = append(append(dst, byte(len(r.Site))), r.Site...)
	return append(append(dst, r.Positives...), r.Quality...)
}

// cutLine divides b after the receipt that it begins with. The line is nil if b is too short.
func cutLine(b []byte, classes int) (line, rest []byte) {
	if len(b) < listedHeaderBytes {
		return nil, nil
	}
	length := listedHeaderBytes + int(b[listedHeaderBytes-1]) + 2*classes
	if len(b) < length {
		return nil, nil
	}
	return b[:length], b[length:]
}

func nameIn(line []byte) []byte { return line[listedHeaderBytes:][:line[listedHeaderBytes-1]] }

// ParseLine expects exactly one receipt, such as a line of a SharedList. The result's weights point into line.
func ParseLine(line []byte) Listed {
	name := nameIn(line)
	weights := line[listedHeaderBytes+len(name):]
	classes := len(weights) / 2
	return Listed{
		Site: string(name), Version: le.Uint64(line), Revision: le.Uint64(line[8:]), Generation: le.Uint32(line[16:]),
		Calibration: CalibrationID(le.Uint64(line[20:])), Pool: line[poolAt], Group: line[groupAt],
		Positives: weights[:classes], Quality: weights[classes:],
	}
}

// AppendVersion appends the binary form of v.
func AppendVersion(dst []byte, v *Version) []byte {
	dst = append(dst, Format, byte(v.Form), 0, byte(v.Rule))
	switch {
	case v.Changes != nil:
		dst[len(dst)-2] = changesFollow
	case v.HasList:
		dst[len(dst)-2] = listFollows
	}
	dst = le.AppendUint64(le.AppendUint32(dst, v.Shard), v.Number)
	for _, n := range [...]int{int(v.Generation), v.Shape.Items, v.Shape.Classes, v.Receipts, len(v.Labels)} {
		dst = le.AppendUint32(dst, uint32(n))
	}
	dst = append(append(dst, v.Present...), v.Labels...)
	listAt := len(dst)
	switch {
	case v.Changes != nil:
		return v.Changes.append(dst)
	case v.Shared != nil:
		for _, block := range v.Shared.blocks {
			dst = append(dst, block.lines...)
		}
	default:
		for i := range v.List {
			dst = v.List[i].AppendLine(dst)
		}
	}
	v.For.withholdLines(dst[listAt:], v.Shape.Classes)
	return dst
}

var errVersionLength = errors.New("a version's length does not match its header")

// ParseVersion decodes the binary form. The result's byte slices point into b.
func ParseVersion(b []byte) (*Version, error) {
	if len(b) < versionHeaderBytes {
		return nil, errVersionLength
	}
	if b[0] != Format || b[1] > byte(CompactLabels) || b[2] != 0 && b[2] != listFollows && b[2] != changesFollow || b[3] > byte(HighestRule) {
		return nil, fmt.Errorf("version format % x is unknown to this release", b[:4])
	}
	v := &Version{
		Form: LabelForm(b[1]), HasList: b[2] != 0, Rule: Rule(b[3]),
		Shard: le.Uint32(b[4:]), Number: le.Uint64(b[8:]), Generation: le.Uint32(b[16:]),
		Shape:    Shape{Items: int(le.Uint32(b[20:])), Classes: int(le.Uint32(b[24:]))},
		Receipts: int(le.Uint32(b[28:])),
	}
	hasChanges := b[2] == changesFollow
	classes, labelBytes := v.Shape.Classes, int(le.Uint32(b[32:]))
	b = b[versionHeaderBytes:]
	if len(b) < classes+labelBytes || v.Form == ExactLabels && labelBytes != 2*v.Shape.Values() {
		return nil, errVersionLength
	}
	v.Present, v.Labels, b = b[:classes], b[classes:][:labelBytes], b[classes+labelBytes:]
	if hasChanges {
		changes, err := parseChanges(b, v.Number, classes)
		if err != nil {
			return nil, err
		}
		v.Changes = changes
		return v, nil
	}
	if v.HasList {
		if v.Receipts > len(b)/listedHeaderBytes {
			return nil, errVersionLength
		}
		v.List = make([]Listed, v.Receipts)
	}
	for i := range v.List {
		var line []byte
		line, b = cutLine(b, classes)
		if line == nil {
			return nil, errVersionLength
		}
		v.List[i] = ParseLine(line)
	}
	if len(b) != 0 {
		return nil, errVersionLength
	}
	return v, nil
}

// VersionJSON is the form of a version for people and scripts.
type VersionJSON struct {
	Shard        uint32 `json:"shard"`
	Number       uint64 `json:"number"`
	Generation   uint32 `json:"generation"`
	Rule         Rule   `json:"rule,omitempty"`
	ReceiptCount int    `json:"receipt_count"`
	// Labels is by class, then item; a missing class is null. Compact labels are values, -128 to 127.
	Labels   [][]int32    `json:"labels,omitzero"`
	Receipts []ListedJSON `json:"receipts,omitzero"`
}

// ListedJSON is one receipt of a VersionJSON.
type ListedJSON struct {
	ID          string        `json:"id"`
	Site        string        `json:"site"`
	Version     uint64        `json:"version"`
	Revision    uint64        `json:"revision"`
	Generation  uint32        `json:"generation"`
	Calibration CalibrationID `json:"calibration"`
	Pool        uint8         `json:"pool"`
	Group       uint8         `json:"group"`
	Positives   []uint32      `json:"positives"`
	Quality     []uint32      `json:"quality_weight"`
}

// JSON converts a version of the named exchange.
func (v *Version) JSON(exchange string) (VersionJSON, error) {
	j := VersionJSON{Shard: v.Shard, Number: v.Number, Generation: v.Generation, Rule: v.Rule, ReceiptCount: v.Receipts}
	list := v.List
	if v.Shared != nil {
		list = slices.Collect(v.Shared.Receipts())
	}
	if v.HasList {
		j.Receipts = make([]ListedJSON, len(list))
	}
	var line []byte
	for i, r := range list {
		if v.For != nil {
			line = r.AppendLine(line[:0])
			v.For.withhold(line)
			r = ParseLine(line)
		}
		l := ListedJSON{
			ID:   ReceiptID{exchange, v.Shard, r.Version, r.Site}.String(),
			Site: r.Site, Version: r.Version, Revision: r.Revision, Generation: r.Generation,
			Calibration: r.Calibration, Pool: r.Pool, Group: r.Group,
		}
		for c, code := range r.Positives {
			l.Positives, l.Quality = append(l.Positives, Positives(code)), append(l.Quality, uint32(r.Quality[c]))
		}
		j.Receipts[i] = l
	}
	label := func(i int) int32 { return int32(le.Uint16(v.Labels[2*i:])) }
	switch v.Form {
	case NoLabels:
		return j, nil
	case CompactLabels:
		values := make([]byte, v.Shape.Values())
		if refusal := Unpack(values, v.Labels, v.Shape.Classes); refusal != nil {
			return j, refusal
		}
		label = func(i int) int32 { return int32(int8(values[i])) }
	}
	j.Labels = make([][]int32, v.Shape.Classes)
	for c := range j.Labels {
		for i := 0; v.Present[c] == 1 && i < v.Shape.Items; i++ {
			j.Labels[c] = append(j.Labels[c], label(c*v.Shape.Items+i))
		}
	}
	return j, nil
}
