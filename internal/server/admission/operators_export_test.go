package admission

import (
	"testing"

	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/knownbug"
)

func TestReadersLeaveTheOperatorAPlaceForAnExport(t *testing.T) {
	if knownbug.Expect(t, "L-27", "this node is serving 3 exports already") {
		return
	}
	e := NewExports()
	for reader := (Holder{Role: string(wire.RoleReader)}); reader.ID < maxExports; reader.ID++ {
		if x, refusal := e.Open(reader, nil, nil); refusal == nil {
			defer x.Close()
		}
	}
	if _, refusal := e.Open(Holder{Role: string(wire.RoleAdmin)}, nil, nil); refusal != nil {
		t.Errorf("the operator's export got %v", refusal)
	}
}
