package backup

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

func TestCheckCountsWhatIsMissing(t *testing.T) {
	var file bytes.Buffer
	w, _ := wire.NewPartWriter(&file, wire.MediaBackup, wire.Backup{Uploads: 3})
	_ = w.Write(wire.PartState, []byte("rows"))
	_ = w.Write(wire.PartUpload, make([]byte, 20))
	_ = w.End(nil)
	if s, err := Check(&file); err != nil || s.Missing != 2 || s.Checksum == (wire.Digest{}) {
		t.Errorf("got %+v, %v", s, err)
	}
}

// An operator who is told that such a file is whole would keep it, or stop the old cluster in order to restore it.
func TestAFileWhoseStateHasAnEarlierFormatIsNotUsable(t *testing.T) {
	const earlierFormat = 5
	var file bytes.Buffer
	w, _ := wire.NewPartWriter(&file, wire.MediaBackup, wire.Backup{})
	_ = w.Write(wire.PartState, []byte{earlierFormat})
	_ = w.End(nil)
	path := filepath.Join(t.TempDir(), "old.backup")
	if err := os.WriteFile(path, file.Bytes(), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := CheckFile(path); err == nil || !strings.Contains(err.Error(), "format 5") {
		t.Errorf("got %v", err)
	}
}

func TestAClockThatCannotBeRightDeclaresNothing(t *testing.T) {
	taken := time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC).Add(1000 * time.Hour)
	first, err := declareAt(Summary{Backup: wire.Backup{Time: taken}}, taken.Add(time.Hour))
	if err != nil || first.Incarnation != 1001*3600 {
		t.Fatalf("declared %+v, %v", first, err)
	}
	for why, test := range map[string]struct {
		backup wire.Backup
		now    time.Time
	}{
		"before the backup":  {wire.Backup{Time: taken}, taken.Add(-time.Hour)},
		"before its history": {wire.Backup{Time: taken, Incarnation: first.Incarnation}, first.Time},
		"never set":          {wire.Backup{}, time.Unix(0, 0)},
		"a century ahead":    {wire.Backup{Time: taken}, taken.AddDate(100, 0, 0)},
	} {
		if restore, err := declareAt(Summary{Backup: test.backup}, test.now); err == nil {
			t.Errorf("a clock %s declared %+v", why, restore)
		}
	}
}
