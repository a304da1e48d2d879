package history

import (
	"math/rand/v2"
	"path/filepath"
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
	var want [][]uint64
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
		var versions []uint64
		for _, line := range whole.List {
			versions = append(versions, line.Version)
		}
		slices.Sort(versions)
		want = append(want, versions)
	}

	record := recorder.Record()
	reads := record.Shards[0].Reads
	random.Shuffle(len(reads)/2, func(i, j int) { reads[i], reads[j] = reads[j], reads[i] }) // as a check reorders them
	path := filepath.Join(t.TempDir(), "record")
	if err := Save(path, record); err != nil {
		t.Fatal(err)
	}
	joined, err := Load(path, path)
	if err != nil {
		t.Fatal(err)
	}
	if len(joined.Shards[0].Entries) != len(record.Shards[0].Entries) || len(joined.Shards[0].Reads) != 2*len(reads) {
		t.Error("two machines' records should share their entries, and keep their own reads")
	}
	for _, shard := range []Shard{record.Shards[0], joined.Shards[0]} {
		for _, read := range shard.Reads {
			var got []uint64
			for _, index := range read.List.Append(nil) {
				got = append(got, shard.Entries[index].Version)
			}
			slices.Sort(got)
			if !slices.Equal(got, want[read.Number-1]) {
				t.Fatalf("version %d lists %v, and was recorded with %v", read.Number, want[read.Number-1], got)
			}
		}
	}
}

func TestALongListIsKeptAtTheCostOfItsChanges(t *testing.T) {
	const lines, reads = 2000, 3000
	indexes := make([]uint32, lines)
	for i := range indexes {
		indexes[i] = uint32(i)
	}
	var chain listChain
	kept := 0
	for read := range reads {
		indexes[read*7%lines] = uint32(lines + read)
		kept += len(chain.add(indexes).link.steps)
	}
	if kept > 10*reads {
		t.Errorf("%d reads that each changed one line take %d bytes", reads, kept)
	}
}
