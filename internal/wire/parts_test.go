package wire

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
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

func TestASlowGuardIsAskedOnlyOnceForSeveralMegabytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var stream bytes.Buffer
		var asked, sent, most int
		w, _ := NewPartWriter(&stream, MediaBackup, Backup{})
		_ = w.Guard(func() error {
			time.Sleep(400 * time.Millisecond)
			asked++
			most = max(most, stream.Len()-sent)
			sent = stream.Len()
			return nil
		})
		part := make([]byte, 50_000)
		for range 800 {
			_ = w.Write(PartUpload, part)
		}
		if asked > 15 || most > 4<<20+2*len(part) {
			t.Errorf("for 40 MB it was asked %d times, and once let %d bytes pass", asked, most)
		}
		for i := range 800 { // as from a slow disk
			if i == 400 {
				most = 0
			}
			time.Sleep(time.Second)
			_ = w.Write(PartUpload, part)
		}
		if most > 256<<10+2*len(part) {
			t.Errorf("%d bytes were held back, though the guard was not what took the time", most)
		}
		_, _ = w.Flush(), w.End(nil)
		if parts, err := readParts(stream.Bytes()); err != io.EOF || len(parts) != 1600 {
			t.Errorf("read %d parts, and then %v", len(parts), err)
		}
	})
}
