package history

import (
	"errors"
	"testing"

	"github.com/lanternway/logitx/internal/wire"
)

func TestAnUploadIsRecordedWhileAReaderHasItsShard(t *testing.T) {
	r := NewRecorder(Header{Exchange: wire.Settings{Shards: 1}})
	r.locks[0].Lock()
	defer r.locks[0].Unlock()
	r.Upload(Call{}, Upload{}, nil, errors.New("cut"))
	if len(r.record.Shards[0].Attempts) != 1 {
		t.Error("the upload is not in the record")
	}
}
