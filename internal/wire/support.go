package wire

import (
	"bytes"
	"compress/zlib"
	"encoding/binary"
	"math"
)

// MediaSupport is the media type of EncodeSupport's result.
const MediaSupport = "application/vnd.logitx.support"

// MaxSupportShards is how many shards one request may name.
const MaxSupportShards = 512

// Support says who stands behind each class of one version. It follows from the version's list alone.
type Support struct {
	// Number is 0 if the shard has no such version.
	Number uint64
	// Classes is empty if Number is 0.
	Classes []ClassSupport
}

// ClassSupport is the support of one class.
type ClassSupport struct {
	// SkilledVoices is one for each skilled hospital, and one for all the clinics if any is skilled.
	SkilledVoices int
	// Hospitals counts the skilled ones. Clinics counts all that the list has, if any is skilled.
	// Where no site is skilled, to answer the class is enough.
	Hospitals, Clinics int
}

// SupportBytes is the size of one version's support before it is compressed.
func SupportBytes(classes int) int { return 8 + 3*classes }

// EncodeSupport gives the form in docs/reference/api.md. Counts stop at 255.
func EncodeSupport(classes int, versions []Support) []byte {
	plain := make([]byte, 0, len(versions)*SupportBytes(classes))
	for _, v := range versions {
		plain = binary.LittleEndian.AppendUint64(plain, v.Number)
		for _, c := range v.Classes {
			plain = append(plain, byte(c.SkilledVoices), byte(min(c.Hospitals, math.MaxUint8)), byte(min(c.Clinics, math.MaxUint8)))
		}
		plain = append(plain, make([]byte, 3*(classes-len(v.Classes)))...)
	}
	var packed bytes.Buffer
	w := zlib.NewWriter(&packed)
	_, _ = w.Write(plain) // a buffer cannot fail
	_ = w.Close()
	return packed.Bytes()
}
