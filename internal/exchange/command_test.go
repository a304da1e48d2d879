package exchange_test

import (
	"encoding/binary"
	"errors"
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/base/strictjson"
	"github.com/lanternway/logitx/internal/exchange"
)

func TestACommandThatIsNotFullyUnderstoodIsRefused(t *testing.T) {
	const asRecord, asJSON = "\x01", "\x02"
	record := func(shard uint64) string {
		b := []byte{0, 0, 0, 1, 0, 0, 0} // no holders, and one upload up to its shard
		b = binary.AppendUvarint(b, shard)
		return asRecord + string(slices.Concat(b, []byte{1, 1, 0}, make([]byte, 32)))
	}
	for _, understood := range []string{record(7), asJSON + `{"Step":{"StepMs":1}}`, asJSON + `{"Act":{"Note":"a"}}`} {
		if _, err := exchange.Decode([]byte(understood)); err != nil {
			t.Errorf("%q: %v", understood, err)
		}
	}
	for name, command := range map[string]string{
		"an unknown format":                 "\x09{}",
		"a doubt about nothing":             string(exchange.InDoubt(1)),
		"no command":                        asJSON + `{}`,
		"an unknown command beside a known": asJSON + `{"Step":{"StepMs":1},"Leap":{}}`,
		"an unknown field":                  asJSON + `{"Step":{"StepMs":1,"Twice":true}}`,
		"an unknown setting":                asJSON + `{"Act":{"Create":{"name":"x","colour":"red"}}}`,
		"an unknown role":                   asJSON + `{"Act":{"Enrol":{"Role":"viewer"}}}`,
		"two commands":                      asJSON + `{"Step":{"StepMs":1},"Act":{"Note":"a"}}`,
		"two actions":                       asJSON + `{"Act":{"Note":"a","Create":{"name":"x"}}}`,
		"more after the command":            asJSON + `{"Step":{"StepMs":1}}{}`,
		"more after the record":             record(7) + "\x00",
		"a number that does not fit":        record(1<<32 + 7),
	} {
		if _, err := exchange.Decode([]byte(command)); !errors.Is(err, strictjson.ErrNotUnderstood) {
			t.Errorf("%s: got the error %v", name, err)
		}
	}
}
