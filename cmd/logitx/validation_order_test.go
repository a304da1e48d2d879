package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/lanternway/logitx/internal/cli/npy"
)

func TestAnArrayOfLabelsGetsTheChecksThatATableGets(t *testing.T) {
	d := newDesk(t)
	d.dev("--nodes 1")
	array := func(name string, labels []byte) {
		d.write(name, string(npy.Header("|u1", len(labels), 1))+string(labels))
	}
	array("sorted.npy", slices.Concat(slices.Repeat([]byte{1}, 20), make([]byte, 20)))
	array("mixed.npy", slices.Repeat([]byte{0, 1}, 20))
	array("short.npy", slices.Repeat([]byte{0, 1}, 19))
	const create = "exchange create x --classes a --shards 1 --items-per-shard 1 --validation-labels "
	d.fails(create+"sorted.npy", "from the order of the items")
	d.run(create + "mixed.npy")
	d.fails("exchange replace-validation x --set spring --validation-labels sorted.npy", "from the order of the items")

	ensure(os.MkdirAll(d.file("reference/validation"), 0o700))
	d.write("reference/item", "\x00")
	for n := range 40 {
		d.write(fmt.Sprintf("reference/validation/%02d-%s", n, []string{"well", "ill"}[n%2]), fmt.Sprint("\x00", n))
	}
	d.run("manifest build reference --items-per-shard 1 --validation validation")
	d.fails("manifest pin reference --exchange x --validation-labels mixed.npy", `from the word "ill"`)
	d.fails("manifest pin reference --exchange x --validation-labels short.npy", "labels for 38 items")
	if _, stderr, err := d.try("manifest pin reference --exchange x"); err != nil || !strings.Contains(stderr, "--validation-labels") {
		t.Errorf("with no labels: %v, %s", err, stderr)
	}
}
