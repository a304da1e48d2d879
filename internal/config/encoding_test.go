package config

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
)

func TestCredentialsAreReadAsEditorsSaveThem(t *testing.T) {
	text := fmt.Sprintf(`{"format": %d, "token": "t", "addresses": ["https://a"]}`, Format)
	for _, saved := range []encoding.Encoding{unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)} {
		content, err := saved.NewEncoder().Bytes([]byte(text))
		if err != nil {
			t.Fatal(err)
		}
		path := filepath.Join(t.TempDir(), "site.json")
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		if c, err := LoadCredentials(path); err != nil || c.Token != "t" {
			t.Errorf("%v: got the token %q and %v", saved, c.Token, err)
		}
	}
}
