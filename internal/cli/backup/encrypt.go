package backup

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"filippo.io/age"

	"github.com/lanternway/logitx/internal/cli/console"
)

// ageMagic begins every file in the age format.
const ageMagic = "age-encryption.org/"

// ParseRecipients reads public keys. Its error does not repeat one, which may be a secret key that was given by mistake.
func ParseRecipients(keys []string) (recipients []age.Recipient, _ error) {
	for _, key := range keys {
		parsed, err := age.ParseRecipients(strings.NewReader(key))
		if err != nil {
			return nil, errors.New(`--encrypt-to takes a public key that begins with age1, as "logitx backup-key" prints it`)
		}
		recipients = append(recipients, parsed...)
	}
	return recipients, nil
}

// LoadIdentities reads a file of secret keys. It gives none for an empty path.
func LoadIdentities(path string) ([]age.Identity, error) {
	if path == "" {
		return nil, nil
	}
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	identities, err := age.ParseIdentities(f)
	if err != nil {
		return nil, fmt.Errorf(`%s is not a secret key from "logitx backup-key" or age-keygen`, path)
	}
	return identities, nil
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
	if err != nil {
		return nil, fmt.Errorf("%s is encrypted, and the key does not open it: %w\nNext: %w", name, err, ErrNoKey)
	}
	return plain, nil
}
