package wire

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"testing"
)

func readParts(stream []byte) (parts []string, err error) {
	r, err := NewPartReader(bytes.NewReader(stream), MediaBackup, new(Backup))
	for err == nil {
		var data []byte
		if _, data, err = r.Next(); err == nil {
			parts = append(parts, string(data))
		}
	}
	return parts, err
}

func writeParts(refusal *Refusal) []byte {
	var stream bytes.Buffer
	w, _ := NewPartWriter(&stream, MediaBackup, Backup{Node: "a"})
	_ = w.Write(PartState, []byte("rows"))
	_ = w.Write(PartUpload, nil)
	_ = w.End(refusal)
	return stream.Bytes()
}

func TestPartsEndWellOnlyIfEveryByteIsRight(t *testing.T) {
	whole := writeParts(nil)
	if parts, err := readParts(whole); err != io.EOF || !slices.Equal(parts, []string{"rows", ""}) {
		t.Fatalf("read %q, and then %v", parts, err)
	}
	for i := range whole {
		damaged := slices.Clone(whole)
		damaged[i] ^= 1
		if _, err := readParts(damaged); err == io.EOF {
			t.Errorf("damage to byte %d went unnoticed", i)
		}
		if _, err := readParts(whole[:i]); err == io.EOF {
			t.Errorf("a cut at byte %d went unnoticed", i)
		}
	}
}

func TestPartsSayWhyTheyCannotBeRead(t *testing.T) {
	if _, err := readParts(writeParts(Refuse(NoQuorum, "alone"))); AsRefusal(err) == nil {
		t.Errorf("a refused stream ended with %v", err)
	}
	later := writeParts(nil)
	later[len(MediaBackup)+1]++
	if _, err := readParts(later); !strings.Contains(err.Error(), "format 2") {
		t.Errorf("a later format gave %v", err)
	}
}
