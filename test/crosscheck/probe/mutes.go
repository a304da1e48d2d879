package probe

import (
	"fmt"
	"slices"

	"github.com/lanternway/logitx/test/crosscheck/api"
	"github.com/lanternway/logitx/test/crosscheck/rule"
)

// spareShards have room for enough audit items to protect an exchange of 256 further shards.
const spareShards = 600

// protect gives most audit labels to the spare shards that follow those in use, so that nobody is muted by them.
// Each shard in use needs one label in each class too. That is a 0, for an item to which all sites give a low value.
func (t *trial) protect(inUse int) {
	const blank = 255
	var numbers []int
	for shard := range inUse {
		numbers = append(numbers, shard*items, shard*items+1)
	}
	for i := range spareShards * items {
		numbers = append(numbers, inUse*items+i)
	}
	var labels []byte
	for class, truth := range slices.Collect(slices.Chunk(validationTruth(), len(validationTruth())/classes)) {
		labels = append(labels, slices.Repeat([][]byte{{blank, 0}, {0, blank}}[class%2], inUse)...)
		for i := range spareShards * items {
			labels = append(labels, truth[i%len(truth)])
		}
	}
	t.want("giving audit labels", t.ask(t.admin, "PATCH", "/audit", api.Object{"items": numbers, "labels": labels, "unchecked": true}, nil), "yes")
	t.await("the protection of every class", func() bool {
		var quality struct{ Classes []struct{ Protected bool } }
		t.ask(t.admin, "GET", "/quality", nil, &quality)
		return len(quality.Classes) == classes && !slices.Contains(quality.Classes, struct{ Protected bool }{})
	})
}

func (t *trial) earlier(shard, number int) (v api.Version) {
	t.must(t.call(func(node int) (err error) {
		v, err = t.admin.Version(node, t.name, shard, number, "exact", "")
		return err
	}))
	return v
}

func muteByHand(t *trial) {
	t.create(api.Object{"half_life": 0})
	frames := map[string]api.Frame{"a": frame(0, 1, 1), "b": frame(0, 2, 1)}
	t.send(t.a, frames["a"])
	t.send(t.b, frames["b"])
	published := map[int]api.Version{}
	expect := func(when string, number int, positives ...byte) {
		v := t.newest(0)
		t.want(when+", the version", v.Number, number)
		t.want(when+", the positives of a", v.List[0].Positives, positives)
		t.want(when+", the positives of b", v.List[1].Positives, []byte{1, 4, 4})
		t.want(when+", the labels", v.Labels, t.labelsOf(v, frames, 0))
		published[number] = v
		for earlier, was := range published {
			t.want(fmt.Sprint(when, ", version ", earlier), t.earlier(0, earlier), was)
		}
	}
	mute := func(class string, undo bool) {
		t.amend("a", api.Object{"mute": api.Object{"class": class, "undo": undo}})
	}
	replace := func(revision int) {
		frames["a"] = frame(0, revision, 1)
		t.send(t.a, frames["a"])
	}

	expect("at first", 2, 1, 4, 4)
	mute("y", false)
	mute("y", false)
	expect("after a mute", 3, 1, 0, 4)
	t.want("a retry", t.send(t.a, frames["a"]), "0:1:a")
	mute("x", false)
	expect("after a second", 4, 0, 0, 4)
	mute("x", true)
	expect("after its end", 4, 0, 0, 4)
	replace(3)
	expect("after a new upload", 5, 1, 0, 4)
	t.want("a retry of the replaced upload", t.send(t.a, frame(0, 1, 1)), "0:1:a")
	t.want("an unknown class", t.ask(t.admin, "PATCH", "/sites/a", api.Object{"mute": api.Object{"class": "w"}}, nil), "not_found")
}

// exactBalance has an unscored site upload the mildest values that fail in the first class, and the next milder ones in the second.
// Another site is right first, so that no loss is excused.
func exactBalance(t *trial) {
	truth := []byte{0, 1, 0, 0, 1}
	validation := slices.Repeat(truth, 8)
	t.create(api.Object{"validation_labels": slices.Repeat(validation, classes)})
	change := api.Object{"items": []int{0, 1, 2, 3, 4}, "labels": slices.Repeat(truth, classes)}
	t.want("audit labels from a site", t.ask(t.a, "PATCH", "/audit", change, nil), "forbidden")
	t.want("audit labels with no check rows", t.ask(t.admin, "PATCH", "/audit", change, nil), "malformed")
	change["unchecked"] = true
	t.want("giving audit labels", t.ask(t.admin, "PATCH", "/audit", change, nil), "yes")
	wrong := 0
	for rule.Entry(validation, rule.NoLoss, []int{wrong, 0, 0, 0, 0}, truth) > rule.FailingBalance {
		wrong++
	}
	right := frame(0, 1, 1)
	right.Values = slices.Repeat([]byte{240, 16, 240, 240, 16}, classes)
	t.send(t.b, right)
	f := frame(0, 1, 1)
	f.Values = []byte{byte(wrong), 0, 0, 0, 0, byte(wrong - 1), 0, 0, 0, 0, 0, 0, 0, 0, 0}
	t.send(t.a, f)
	t.await("the mute", func() bool { return t.newest(0).Number > 2 })
	positives := map[string][]byte{}
	for _, line := range t.newest(0).List {
		positives[line.Site] = line.Positives
	}
	t.want("the positives", positives, map[string][]byte{"a": {0, 4, 4}, "b": {1, 4, 4}})
}
