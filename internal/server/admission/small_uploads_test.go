package admission

import (
	"testing"
)

func TestTheRoomCountsWhatASmallUploadCostsBesidesItsContent(t *testing.T) {
	const roomBytes, contentBytes = 4 << 20, 55
	room, site := newRoom(Limits{MinBytes: roomBytes, MaxBytes: roomBytes}), new(user)
	admitted := 0
	for ; room.usedBytes < room.limitBytes(); admitted++ {
		room.take(site, contentBytes, 1)
	}
	if most := roomBytes/(contentBytes+recordBytes) + 1; admitted > most {
		t.Errorf("%d small uploads are in flight, and there is room for %d", admitted, most)
	}
}
