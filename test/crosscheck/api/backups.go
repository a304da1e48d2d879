package api

import (
	"encoding/json"
	"fmt"
	"io"
)

// Backup asks for one.
func (c *Client) Backup(node int) (Stream, error) { return c.stream(node, "/v1/backup") }

// Save copies a backup, and makes sure that it has as many uploads as it says.
func (s Stream) Save(to io.Writer) error {
	var head struct{ Uploads int }
	uploads := 0
	err := s.parts("backup", to, func(kind int, part reader) error {
		switch kind {
		case 'h':
			return json.Unmarshal(part, &head)
		case 'u':
			uploads++
		}
		return nil
	})
	if err == nil && uploads != head.Uploads {
		err = fmt.Errorf("%w: the backup has %d of %d live uploads", ErrGarbled, uploads, head.Uploads)
	}
	return err
}
