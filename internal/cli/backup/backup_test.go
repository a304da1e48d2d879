package backup

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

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
