package backup

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"filippo.io/age"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/lanternway/logitx/internal/cli/console"
)

// ageMagic begins every file in the age format.
const ageMagic = "age-encryption.org/"

// ParseRecipients reads public keys. Its error does not repeat one, which may be a secret key that was given by mistake.
func ParseRecipients(keys []string) (recipients []age.Recipient, _ error) {
	for _, key := range keys {
		parsed, err := age.ParseRecipients(trimLines(key))
		if err != nil {
			return nil, errors.New(`--encrypt-to takes a public key that begins with age1, as "logitx backup-key" prints it`)
		}
		recipients = append(recipients, parsed...)
	}
	if _, err := Encrypt(io.Discard, recipients); err != nil {
		return nil, fmt.Errorf("the keys of --encrypt-to cannot be used: %w\nNext: give only post-quantum keys, which begin with age1pq, or only others", err)
	}
	return recipients, nil
}

// LoadIdentities reads a file of secret keys. It gives none for an empty path.
func LoadIdentities(path string) ([]age.Identity, error) {
	if path == "" {
		return nil, nil
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	// An editor on Windows may have saved it with a byte order mark, or as UTF-16.
	text, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), text)
	var identities []age.Identity
	if err == nil {
		identities, err = age.ParseIdentities(trimLines(string(text)))
	}
	if err != nil {
		return nil, fmt.Errorf(`%s is not a secret key from "logitx backup-key" or age-keygen`, path)
	}
	return identities, nil
}

// trimLines drops the spaces that a password vault or an editor may have put around a key.
func trimLines(text string) io.Reader {
	var trimmed strings.Builder
	for line := range strings.Lines(text) {
		trimmed.WriteString(strings.TrimSpace(line) + "\n")
	}
	return strings.NewReader(trimmed.String())
}

type plainWriter struct{ io.Writer }

func (plainWriter) Close() error { return nil }

// Encrypt gives a writer that must be closed, but only if all went well. With no recipients it passes the bytes on as they are.
func Encrypt(w io.Writer, recipients []age.Recipient) (io.WriteCloser, error) {
	if len(recipients) == 0 {
		return plainWriter{w}, nil
	}
	return age.Encrypt(w, recipients...)
}

// Open opens a backup in a file or on standard input, and decrypts it if it is encrypted.
func Open(path string, identities []age.Identity) (io.ReadCloser, error) {
	f, err := console.Open(path)
	if err != nil {
		return nil, err
	}
	plain, err := Decrypt(path, f, identities)
	if err != nil {
		f.Close()
		return nil, err
	}
	return struct {
		io.Reader
		io.Closer
	}{plain, f}, nil
}

// ErrNoKey says that a file is encrypted, and that no key was given which opens it.
var ErrNoKey = errors.New("give --identity the file with its secret key")

// Decrypt passes on what is not encrypted. name is for its errors.
func Decrypt(name string, from io.Reader, identities []age.Identity) (io.Reader, error) {
	r := bufio.NewReader(from)
	if start, _ := r.Peek(len(ageMagic)); string(start) != ageMagic {
		return r, nil
	}
	if len(identities) == 0 {
		return nil, fmt.Errorf("%s is encrypted, and no key was given\nNext: %w", name, ErrNoKey)
	}
	plain, err := age.Decrypt(r, identities...)
	if _, isUnmatched := errors.AsType[*age.NoIdentityMatchError](err); isUnmatched {
		return nil, fmt.Errorf("%s is encrypted, and the key does not open it: %w\nNext: %w. If this is that key, the file's first bytes are damaged", name, err, ErrNoKey)
	} else if err != nil {
		return nil, fmt.Errorf("%s is encrypted, and its first bytes are damaged or cannot be read: %w", name, err)
	}
	return plain, nil
}
