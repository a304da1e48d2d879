package logstore

import (
	"bytes"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/ledger/marker"
	"github.com/lanternway/logitx/internal/ledger/replica"
)

func TestAStartTellsWhatItHasDroppedFromTheEnd(t *testing.T) {
	for name, c := range map[string]struct {
		edit          func(data []byte, starts []int64) []byte
		torn, damaged bool
	}{
		"nothing":                {edit: func(b []byte, _ []int64) []byte { return b }},
		"an earlier use":         {edit: func(b []byte, _ []int64) []byte { return append(b, bytes.Repeat([]byte{0, 7}, 200)...) }},
		"half a record":          {edit: func(b []byte, at []int64) []byte { return b[:at[3]+20] }, torn: true},
		"half a salt":            {edit: func(b []byte, at []int64) []byte { return b[:at[3]+4] }, torn: true},
		"zeros within a record":  {edit: func(b []byte, at []int64) []byte { clear(b[at[1]+20:]); return b }, torn: true},
		"zeros within a salt":    {edit: func(b []byte, at []int64) []byte { clear(b[at[1]+4:]); return b }, torn: true},
		"zeros between records":  {edit: func(b []byte, at []int64) []byte { clear(b[at[1]:]); return b }, torn: true},
		"zeros for a whole file": {edit: func(b []byte, _ []int64) []byte { clear(b); return b }, torn: true},
		"two broken records":     {edit: func(b []byte, at []int64) []byte { b[at[2]+20]++; b[at[3]+20]++; return b }, torn: true, damaged: true},
	} {
		t.Run(name, func(t *testing.T) {
			dir, d := t.TempDir(), &twin{rand: rand.New(rand.NewPCG(1, 0))}
			s, _ := open(t, vfs.Default, dir)
			must(t, s.Save([]replica.Write{{Entries: d.append(1)}}, marker.Stamps{}))
			must(t, s.Close())
			s, _ = open(t, vfs.Default, dir)
			var starts []int64
			for range 4 {
				starts = append(starts, s.offset)
				must(t, s.Save([]replica.Write{{Entries: d.append(1)}}, marker.Stamps{}))
			}
			must(t, s.Close())
			path := s.path(s.segments[1])
			data, err := os.ReadFile(path)
			must(t, err)
			must(t, os.WriteFile(path, c.edit(data, starts), 0o600))

			s, found := open(t, vfs.Default, dir)
			if found.Torn != c.torn || found.Damaged != c.damaged || found.Lost != c.damaged {
				t.Errorf("torn %v, damaged %v, lost %v", found.Torn, found.Damaged, found.Lost)
			}
			d.Disk = found.Disk
			must(t, s.Save([]replica.Write{{State: d.State, Entries: d.append(1)}}, marker.Stamps{}))
			must(t, s.Close())
			s, found = open(t, vfs.Default, dir)
			if found.Torn || found.Damaged {
				t.Errorf("after a further entry: torn %v, damaged %v", found.Torn, found.Damaged)
			}
			must(t, s.Close())
		})
	}
}

func TestWhatAReusedFileHadBeforeIsNoBrokenRecord(t *testing.T) {
	d, disk := &twin{rand: rand.New(rand.NewPCG(1, 0))}, vfs.NewCrashableMem()
	s, _ := open(t, disk, "/log")
	for i := range 1000 {
		d.Base.Index += uint64(len(d.Entries)) // so that each full segment is reused
		d.Entries = nil
		entries := d.append(1)
		clear(entries[0].GetData())
		must(t, s.Save([]replica.Write{{State: d.State, Entries: entries}}, marker.Stamps{}))
		if _, found := open(t, disk.CrashClone(vfs.CrashCloneCfg{}), "/log"); found.Torn || !same(found.Disk, d.Disk) {
			t.Fatalf("after write %d, a start finds %+v", i, found)
		}
	}
}
