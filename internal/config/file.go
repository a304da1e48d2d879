package config

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/lanternway/logitx/internal/wire"
)

// LoadCredentials reads the file of a site, reader or administrator.
func LoadCredentials(path string) (wire.Credentials, error) {
	var c wire.Credentials
	if err := readJSON(path, "credentials file", &c, false); err != nil {
		return c, err
	}
	if c.Token == "" || len(c.Addresses) == 0 {
		return c, fmt.Errorf("%s is not a credentials file: it has no token or no addresses", path)
	}
	return c, nil
}

// readJSON looks at the format first, so that a later release's file is refused as that.
// A file that people edit is read strictly, since a misspelt key would silently mean its default.
func readJSON(path, what string, v any, strict bool) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return fmt.Errorf("reading the %s: %w", what, err)
	}
	// An editor on Windows may have saved it with a byte order mark, or as UTF-16.
	if data, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), data); err != nil {
		return fmt.Errorf("%s is not a %s: %w", path, what, err)
	}
	var head struct{ Format int }
	if err := json.Unmarshal(data, &head); err != nil {
		return fmt.Errorf("%s is not a %s: %w", path, what, err)
	}
	if head.Format != Format {
		return fmt.Errorf("%s has format %d, and this release reads a %s of format %d", path, head.Format, what, Format)
	}
	d := json.NewDecoder(bytes.NewReader(data))
	if strict {
		d.DisallowUnknownFields()
	}
	if err := d.Decode(v); err != nil {
		return fmt.Errorf("%s is not a %s: %w", path, what, err)
	}
	return nil
}

// WriteJSON writes a file that only its owner can read. It appears whole and synced, or not at all.
func WriteJSON(path string, v any) error { return writeJSON(path, v, os.Rename) }

// CreateJSON is WriteJSON, but fails with fs.ErrExist instead of replacing a file.
func CreateJSON(path string, v any) error { return writeJSON(path, v, renameToNew) }

func renameToNew(from, to string) error {
	// A link refuses atomically, but a memory stick's file system has none.
	if err := os.Link(from, to); err == nil {
		return nil
	}
	if _, err := os.Lstat(to); err == nil {
		return fs.ErrExist
	}
	return os.Rename(from, to)
}

// WriteLine is WriteJSON for a line of text.
func WriteLine(path, line string) error { return writeLines(path, []byte(line), os.Rename) }

// CreateLine is CreateJSON for a line of text.
func CreateLine(path, line string) error { return writeLines(path, []byte(line), renameToNew) }

func writeJSON(path string, v any, place func(from, to string) error) error {
	data, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		return fmt.Errorf("writing %s: %w", path, err)
	}
	return writeLines(path, data, place)
}

func writeLines(path string, data []byte, place func(from, to string) error) (err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("writing %s: %w", path, err)
		}
	}()
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer dir.Close()
	f, err := os.CreateTemp(dir.Name(), ".logitx-*") // mode 0600
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	_, err = f.Write(append(data, '\n'))
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := place(f.Name(), path); err != nil {
		return err
	}
	return dir.Sync()
}
