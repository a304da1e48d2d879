package admission

import (
	"testing"
	"testing/synctest"

	"github.com/lanternway/logitx/internal/wire"
)

func TestReadersLeaveTheOperatorAPlaceForAnExport(t *testing.T) {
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

func TestSlowReadersLeaveASlowOperatorItsExport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := NewExports()
		for id, role := range []wire.Role{wire.RoleReader, wire.RoleReader, wire.RoleAdmin} {
			x, _ := e.Open(Holder{Role: string(role), ID: uint32(id)}, paced(1), func() {})
			if _, err := x.Write(make([]byte, 100)); err != nil {
				t.Errorf("the %s's export got %v", role, err)
			}
		}
	})
}
