package backup

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"filippo.io/age"
	"golang.org/x/text/encoding/unicode"
)

func TestAKeyIsReadAsEditorsAndVaultsSaveIt(t *testing.T) {
	key, _ := age.GenerateX25519Identity()
	clean := "# a comment\n" + key.String() + "\n"
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(clean, "\n", "\r\n"))
	for name, text := range map[string]string{"a byte order mark": "\ufeff" + clean, "spaces": " " + key.String() + " \t\n \n", "UTF-16": wide} {
		path := filepath.Join(t.TempDir(), "backup.key")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if got, err := LoadIdentities(path); err != nil || len(got) != 1 || got[0].(*age.X25519Identity).String() != key.String() {
			t.Errorf("with %s: %v", name, err)
		}
	}
	if got, err := ParseRecipients([]string{key.Recipient().String() + " \r"}); err != nil || len(got) != 1 {
		t.Errorf("a public key with a space: %v", err)
	}
}

func TestKeysThatCannotShareAFileAreRefusedAtOnce(t *testing.T) {
	classic, _ := age.GenerateX25519Identity()
	postQuantum, _ := age.GenerateHybridIdentity()
	if _, err := ParseRecipients([]string{classic.Recipient().String(), postQuantum.Recipient().String()}); err == nil || !strings.Contains(err.Error(), "only post-quantum keys") {
		t.Errorf("got %v", err)
	}
}
