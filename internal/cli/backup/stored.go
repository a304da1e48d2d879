package backup

import (
	"hash/crc32"
	"io"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Stored describes the bytes of a file as they lie on the disk, so that it can be tested without the secret key.
// Write adds to it.
type Stored struct {
	Bytes int64  `json:"bytes"`
	Sum   uint32 `json:"crc32c"`
}

func (s *Stored) Write(b []byte) (int, error) {
	s.Bytes += int64(len(b))
	s.Sum = crc32.Update(s.Sum, castagnoli, b)
	return len(b), nil
}

// Begins says whether r begins with those bytes.
func (s Stored) Begins(r io.Reader) (bool, error) {
	var read Stored
	_, err := io.CopyBuffer(&read, io.LimitReader(r, s.Bytes), make([]byte, 256<<10))
	return read == s, err
}
