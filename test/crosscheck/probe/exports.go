package probe

import (
	"time"

	"github.com/lanternway/logitx/test/crosscheck/api"
)

// slowExports has three readers stall at one node, on more than the sockets between can hold.
func slowExports(t *trial) {
	const shards, size = 24, 300000
	t.create(api.Object{"shards": shards, "items_per_shard": size, "window": "500ms"})
	upload := func(revision int) (digests []string) {
		for shard := range shards {
			f := frame(shard, revision, 1)
			f.Values = make([]byte, classes*size)
			f.Values[shard] = byte(revision)
			t.send(t.a, f)
			digests = append(digests, api.Digest(f.Content()))
		}
		return digests
	}
	want, admin := upload(1), t.admin.Patient()
	var exports []api.Stream
	for range 3 {
		t.must(t.call(func(int) error {
			export, err := admin.Export(0, t.name, "uploads=true")
			if err == nil {
				exports = append(exports, export)
			}
			return err
		}))
	}
	fourth := func() string {
		export, err := admin.Export(0, t.name, "shard=0")
		if err == nil {
			_, err = export.Read()
		}
		return reason(err)
	}
	t.want("a fourth export", fourth(), "overloaded")
	upload(2)
	t.await("the third reader to be cut off", func() bool { return fourth() == "yes" })
	time.Sleep(5 * time.Second)
	whole := 0
	for _, export := range exports {
		if versions, err := export.Read(); err == nil {
			var got []string
			for _, v := range versions {
				got = append(got, v.Digests...)
			}
			t.want("the uploads of a slow export", got, want)
			whole++
		}
	}
	t.want("slow exports that were whole", whole, 2)
}
