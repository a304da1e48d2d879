package history

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/lanternway/logitx/internal/wire"
)

// The changes include what no node should send, such as one receipt in two places, since the checker must see that too.
func TestARebuiltListIsRecordedAsIfItHadComeWhole(t *testing.T) {
	const sites = 200
	header := Header{Exchange: wire.Settings{Name: "x", Classes: []string{"p"}, Shards: 1, ItemsPerShard: 1}}
	for site := range sites {
		header.Sites = append(header.Sites, Site{Name: strconv.Itoa(site)})
	}
	recorder := NewRecorder(header)
	random := rand.New(rand.NewPCG(1, 2))
	list := new(wire.SharedList)
	receipt := wire.Listed{Site: "0", Positives: []byte{1}, Quality: []byte{1}}
	for number := uint64(1); number <= 1000; number++ {
		change := wire.Change{Place: random.Uint32N(sites + 10), Version: number}
		if random.IntN(200) != 0 {
			receipt.Site = strconv.Itoa(int(change.Place % sites))
			receipt.Version = number
		}
		if random.IntN(4) != 0 {
			change.Line = receipt.AppendLine(nil)
		}
		list = list.Apply(number, []wire.Change{change})

		rebuilt := wire.Version{Number: number, Shape: wire.Shape{Classes: 1, Items: 1}, Receipts: list.Len(), HasList: true}
		whole := rebuilt
		rebuilt.Shared = list
		whole.List = slices.Collect(list.Receipts())
		recorder.Read(Call{}, 0, 0, &rebuilt, nil)
		recorder.Read(Call{}, 0, 0, &whole, nil)
		reads := recorder.Record().Shards[0].Reads
		if got := reads[len(reads)-2].List; got != reads[len(reads)-1].List || len(got.Append(nil)) != list.Len() {
			t.Fatalf("version %d was recorded in two ways", number)
		}
	}
}
