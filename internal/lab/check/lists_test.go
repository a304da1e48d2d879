package check

import (
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/lanternway/logitx/internal/lab/history"
	"github.com/lanternway/logitx/internal/wire"
)

// Only a version's first list is compared with the receipts, so a later one that is wrong must be found to differ from it.
// One reader gets the list whole, and the other rebuilds it, which is recorded as changes to its last one.
func TestASecondListOfOneVersionIsComparedWithTheFirst(t *testing.T) {
	t.Parallel()
	const sites = 40
	header := newClients(1, "").recorders[0].Record().Header
	header.Sites = nil
	for site := range sites {
		header.Sites = append(header.Sites, history.Site{Name: strconv.Itoa(site)})
	}
	weights := make([]byte, len(header.Exchange.Classes))
	receipt := func(place uint32, version uint64) wire.Change {
		line := wire.Listed{Site: header.Sites[place].Name, Version: version, Positives: weights, Quality: weights}
		return wire.Change{Place: place, Version: version, Line: line.AppendLine(nil)}
	}
	earlier := new(wire.SharedList)
	for place := range uint32(sites) {
		earlier = earlier.Apply(uint64(place+1), []wire.Change{receipt(place, uint64(place+1))})
	}
	right := earlier.Apply(sites+1, []wire.Change{receipt(3, sites+1)})
	unchanged := earlier.Apply(sites+1, nil)

	for rebuilt, isWrong := range map[*wire.SharedList]bool{right: false, unchanged: true} {
		recorder := history.NewRecorder(header)
		versionOf := func(list *wire.SharedList) *wire.Version {
			return &wire.Version{Number: list.Number(), Shape: recorder.Record().Shape(), Receipts: list.Len(), HasList: true, Shared: list}
		}
		whole := versionOf(right)
		whole.Shared, whole.List = nil, slices.Collect(right.Receipts())
		recorder.Read(history.Call{Done: 1}, 0, 0, whole, nil)
		var reader history.Reader
		recorder.ReadBy(&reader, history.Call{Done: 2}, 0, 0, versionOf(earlier), nil)
		recorder.ReadBy(&reader, history.Call{Done: 3}, 0, 0, versionOf(rebuilt), nil)

		path := filepath.Join(t.TempDir(), "record")
		if err := history.Save(path, recorder.Record()); err != nil {
			t.Fatal(err)
		}
		loaded, err := history.Load(path)
		if err != nil {
			t.Fatal(err)
		}
		for _, record := range []*history.Record{recorder.Record(), loaded} {
			if broken := Check(record).Broken; (broken[ruleOneMeaning.name] > 0) != isWrong {
				t.Errorf("the second list is wrong: %t, and the broken rules are %v", isWrong, broken)
			}
		}
	}
}
