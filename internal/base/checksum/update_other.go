//go:build !amd64

package checksum

import "github.com/lanternway/logitx/internal/base/crc32c"

func update(crc uint32, b []byte) uint32 { return crc32c.Update(crc, b) }
