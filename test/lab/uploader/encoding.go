package uploader

import "github.com/lanternway/logitx/internal/wire"

// fastBytesPerS is the Python client's mark of a link on which a few bytes more do not matter.
const fastBytesPerS = 250_000

// encoding follows the Python client, which sends rows on a slower link only if they are no longer than packed values.
// Those of the lab's values always are longer, since its classes do not depend on each other.
func (s *stream) encoding() wire.Encoding {
	if s.takesRows.Load() && (s.Path.BytesPerS == 0 || s.Path.BytesPerS >= fastBytesPerS) {
		return wire.Rows
	}
	return wire.Packed
}
