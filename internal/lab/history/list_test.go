package history

import (
	"bytes"
	"errors"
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
	var lists []*wire.SharedList
	var reader Reader
	receipt := wire.Listed{Site: "0", Positives: []byte{1}, Quality: []byte{1}}
	for number := uint64(1); number <= 20000; number++ {
		change := wire.Change{Place: random.Uint32N(sites), Version: number}
		if number > 19900 {
			change.Place += 10
		}
		if random.IntN(1000) != 0 {
			receipt.Site = strconv.Itoa(int(change.Place % sites))
			receipt.Version = number
		}
		if random.IntN(4) != 0 {
			change.Line = receipt.AppendLine(nil)
		}
		list = list.Apply(number, []wire.Change{change})

		// Answers overtake each other.
		lists = append(lists, list)
		read := lists[max(0, len(lists)-1-random.IntN(3))]
		rebuilt := wire.Version{Number: read.Number(), Shape: wire.Shape{Classes: 1, Items: 1}, Receipts: read.Len(), HasList: true}
		whole := rebuilt
		rebuilt.Shared = read
		whole.List = slices.Collect(read.Receipts())
		recorder.ReadBy(&reader, Call{}, 0, 0, &rebuilt, nil)
		recorder.Read(Call{}, 0, 0, &whole, nil)
	}

	var file bytes.Buffer
	loaded := new(Record)
	if err := errors.Join(Write(&file, recorder.Record()), loaded.add(&file)); err != nil {
		t.Fatal(err)
	}
	for _, record := range []*Record{recorder.Record(), loaded} {
		asChanges := 0
		for pair := range slices.Chunk(record.Shards[0].Reads, 2) {
			got := pair[0].List.Append(nil)
			if !slices.Equal(got, pair[1].List.Append(nil)) || len(got) != int(pair[0].Receipts) {
				t.Fatalf("version %d was recorded in two ways", pair[0].Number)
			}
			if pair[0].List.base != nil {
				asChanges++
			}
		}
		if asChanges < len(lists)/2 {
			t.Errorf("only %d of %d lists were recorded by their changes", asChanges, len(lists))
		}
	}
}
