package probe

import (
	"fmt"
	"time"

	"github.com/lanternway/logitx/test/crosscheck/api"
)

func exactBound(t *trial) {
	// A generation ends only when both sites have uploaded in it, so that site a can try it at leisure.
	t.create(api.Object{"generation_period": "200ms", "staleness_bound": 2, "participation_percent": 100})
	t.advance() // site b is waited for once it has uploaded
	for g := 2; g < 4; g++ {
		t.send(t.a, frame(2, g, g))
		t.advance()
	}
	t.want("one beyond the bound", t.send(t.a, frame(0, 10, 1)), "stale")
	t.want("one ahead", t.send(t.a, frame(0, 11, 5)), "future_generation")
	t.want("far ahead", t.send(t.a, frame(0, 12, 1<<32-1)), "future_generation")
	t.want("exactly the bound", t.send(t.a, frame(0, 9, 2)), "0:1:a")
	t.advance()
	t.want("a retry that is stale by now", t.send(t.a, frame(0, 9, 2)), "0:1:a")
	t.want("a lone receipt past the bound", t.receiptStatus(t.a, "0:1:a"), "live 0")
	t.want("the future model, now on time", t.send(t.b, frame(0, 11, 5)), "0:2:b")
	t.want("the old receipt, once something fresh came", t.receiptStatus(t.a, "0:1:a"), "expired 2")
	t.want("an older revision, after the newer expired", t.send(t.a, frame(0, 8, 5)), "superseded")
}

func idleNetwork(t *trial) {
	t.create(api.Object{"generation_period": "200ms"})
	time.Sleep(2 * time.Second)
	t.want("the generation with no uploads", t.generation(), 1)
	t.advance()
	time.Sleep(time.Second)
	t.want("the generation after one upload", t.generation(), 2)
}

var forgetful = api.Object{"generation_period": "200ms", "staleness_bound": 1, "horizon": "1s", "window": "500ms"}

func pastReceiptRetention(t *trial) {
	t.create(forgetful)
	replaced, expired, lone := frame(0, 1, 1), frame(0, 2, 1), frame(1, 2, 1)
	t.want("the first uploads", t.post(t.a, replaced.Plain(), expired.Plain(), lone.Plain()), "0:1:a 0:2:a 1:1:a")
	t.advance()
	t.advance()
	t.want("a fresh upload", t.send(t.b, frame(0, 100, t.generation())), "0:3:b")
	t.await("the horizon", func() bool { t.advance(); return t.receiptStatus(t.a, "0:1:a") == "too_old" })
	time.Sleep(3 * time.Second)
	t.want("the expired upload's fate", t.receiptStatus(t.a, "0:2:a"), "too_old", "expired 3")
	t.want("a replaced upload", t.send(t.a, replaced), "too_old", "0:1:a")
	t.want("an expired upload", t.send(t.a, expired), "too_old", "0:2:a")
	t.want("its lookup", t.lookUp(t.a, expired), "too_old", "0:2:a")
	t.want("an upload that is still live", t.send(t.a, lone), "1:1:a")
	t.want("a forgotten identity with fresh content", t.send(t.a, frame(0, 2, t.generation())), "too_old", "conflict")
	t.want("a forgotten list", t.ask(t.reader, "GET", "/shards/0/versions/1", nil, nil), "too_old")
	t.want("the live upload's labels", t.newest(1).Labels[0] != nil, true)
	t.want("a new revision", t.send(t.a, frame(0, 3, t.generation())), "0:4:a")
	t.want("the expired upload, after that", t.send(t.a, expired), "too_old", "0:2:a")
}

// With no generations passing, nothing but memory keeps these uploads out.
func refusedStaysOut(t *trial) {
	t.create(api.Object{"horizon": "1s", "window": "500ms"})
	t.want("two revisions", t.post(t.a, frame(0, 1, 1).Plain(), frame(0, 5, 1).Plain()), "0:1:a 0:2:a")
	t.want("one between them", t.send(t.a, frame(0, 3, 1)), "superseded")
	t.amend("a", api.Object{"withdraw": true})
	t.amend("a", api.Object{"withdraw": false})
	t.want("another site", t.send(t.b, frame(0, 1, 1)), "0:4:b")
	t.await("the horizon", func() bool { return t.receiptStatus(t.a, "0:1:a") == "too_old" })
	time.Sleep(2 * time.Second)
	t.want("the replaced one", t.send(t.a, frame(0, 1, 1)), "too_old")
	t.want("the refused one", t.send(t.a, frame(0, 3, 1)), "too_old", "superseded")
	t.want("the withdrawn one", t.send(t.a, frame(0, 5, 1)), "too_old", "0:2:a")
	t.want("the newest version", t.newest(0).Number, 4)
}

func withdrawal(t *trial) {
	t.create(nil)
	t.want("an upload", t.send(t.a, frame(0, 1, 1)), "0:1:a")
	t.amend("a", api.Object{"withdraw": true})
	t.amend("a", api.Object{"withdraw": true})
	v := t.newest(0)
	t.want("the emptied version", []any{v.Number, v.Count, v.Labels}, []any{2, 0, make([][]int, classes)})
	t.want("a retry", t.send(t.a, frame(0, 1, 1)), "0:1:a")
	t.want("a new upload", t.send(t.a, frame(0, 2, 1)), "withdrawn")
	t.amend("a", api.Object{"withdraw": false})
	t.want("a retry after the undoing", t.send(t.a, frame(0, 1, 1)), "0:1:a")
	t.want("its fate", t.receiptStatus(t.a, "0:1:a"), "withdrawn 2")
	t.want("the newest version", t.newest(0).Number, 2)
	t.want("a new upload after the undoing", t.send(t.a, frame(0, 3, 1)), "0:3:a")
	t.want("the fate after that", t.receiptStatus(t.a, "0:1:a"), "withdrawn 2")
}

func withdrawalAmongStale(t *trial) {
	t.create(api.Object{"generation_period": "200ms", "staleness_bound": 1})
	t.want("an upload", t.send(t.a, frame(0, 1, 1)), "0:1:a")
	t.want("another site's", t.send(t.b, frame(0, 1, 1)), "0:2:b")
	for range 3 {
		t.advance()
	}
	t.want("the receipts that the shard has kept past the bound", t.newest(0).Count, 2)
	t.amend("b", api.Object{"withdraw": true})
	v := t.newest(0)
	t.want("the version that the withdrawal made", []any{v.Number, v.Count}, []any{3, 0})
	t.want("the other site's fate", t.receiptStatus(t.a, "0:1:a"), "expired 3")
}

// The version is the newest for longer than the receipt retention, which must not count against it.
func lasting(t *trial) {
	const receiptRetention, payloadRetention = 3 * time.Second, 2 * time.Second
	t.create(api.Object{"horizon": receiptRetention.String(), "window": payloadRetention.String()})
	t.send(t.a, frame(0, 1, 1))
	time.Sleep(receiptRetention + time.Second)
	replaced := time.Now()
	t.send(t.a, frame(0, 2, 1))
	check := func(what string, limit time.Duration, got, want string) {
		if time.Since(replaced) < limit || got != "too_old" {
			t.want(fmt.Sprint(what, " after ", time.Since(replaced)), got, want)
		}
	}
	for ; time.Since(replaced) < receiptRetention && t.failures == nil; time.Sleep(20 * time.Millisecond) {
		check("the labels", payloadRetention, t.ask(t.reader, "GET", "/shards/0/versions/1?labels=exact", nil, nil), "yes")
		check("the content", payloadRetention, reason(t.call(func(node int) error {
			_, err := t.a.Get(node, api.Path(t.name, "/receipts/%s:0:1:a/content", t.name))
			return err
		})), "yes")
		check("the list", receiptRetention, t.ask(t.reader, "GET", "/shards/0/versions/1", nil, nil), "yes")
		check("a retry", receiptRetention, t.send(t.a, frame(0, 1, 1)), "0:1:a")
		check("the fate", receiptRetention, t.receiptStatus(t.a, "0:1:a"), "replaced 2")
	}
}
