package node_test

import (
	"bytes"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/wire"
)

// An export notes every shard's number at one instant, and then pins their payloads shard by shard. Here it is held up
// after the first shard, until the upload of the second has been withdrawn and its time is long over.
func TestAnExportKeepsWhatIsFreedBeforeItIsPinned(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	n := startCluster(t, 1)[0]
	site := n.principal(siteName)
	var last wire.Content
	for shard := range uint32(2) {
		last = wire.NewContent(1, []byte{1}, []byte{byte(shard)})
		n.awaitReceipt(n.send(site, 1, wire.Frame{Shard: shard, Revision: 1, Content: last}))
	}

	n.exporting.shut()
	var stream bytes.Buffer
	exported := make(chan error, 1)
	admin := node.Caller{Principal: n.principal(adminToken), Of: exchangeName}
	go func() { exported <- n.Export(admin, node.ExportQuery{Uploads: true}, &stream) }()
	waitUntil(t, "the export has pinned the first shard", n.exporting.holdsSomeone)
	n.setWithdrawn(true)
	n.advanceClock(n.Machine.Clock().Ms + 10*exchange.GraceMs)
	// Nothing should happen, so there is no event to wait for. A node collects nothing in its first three seconds.
	for deadline := time.Now().Add(6 * time.Second); time.Now().Before(deadline) && n.Payloads.Has(last.Digest()); {
		time.Sleep(10 * time.Millisecond)
	}
	n.exporting.open()

	require(t, <-exported)
	parts, err := wire.NewPartReader(&stream, wire.MediaExport, new(wire.Cut))
	for err == nil {
		_, _, err = parts.Next()
	}
	if err != io.EOF {
		t.Errorf("the export ends with %v", err)
	}
}

// A slowReader does something once a stream has given it so many bytes.
type slowReader struct {
	bytes.Buffer
	afterBytes int
	meanwhile  func()
}

func (r *slowReader) Write(b []byte) (int, error) {
	n, err := r.Buffer.Write(b)
	if r.Len() > r.afterBytes {
		r.meanwhile()
	}
	return n, err
}

func TestAReplacedTokenGetsNoFurtherUploadOfTheShardUnderWay(t *testing.T) {
	const sites, uploadBytes = 20, 300_000
	for name, copyOut := range map[string]func(*crowd, node.Caller, io.Writer) error{
		"export": func(c *crowd, by node.Caller, w io.Writer) error {
			return c.Export(by, node.ExportQuery{Uploads: true}, w)
		},
		"backup": func(c *crowd, by node.Caller, w io.Writer) error { return c.Backup(by, w, false) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCrowd(startCluster(t, 1)[0], sites, 1, wire.Shape{Classes: 1, Items: uploadBytes})
			c.upload(c.sites, 1, 7)
			stream := &slowReader{afterBytes: 4 * uploadBytes, meanwhile: sync.OnceFunc(func() {
				c.administer("", exchange.AdminOp{AdminTokenHash: new(wire.HashToken("next"))})
			})}
			require(t, copyOut(c, node.Caller{Principal: c.principal(adminToken), Of: crowdExchange}, stream))
			if stream.Len() > sites/2*uploadBytes || !bytes.Contains(stream.Bytes(), []byte(wire.BadToken)) {
				t.Errorf("the token was replaced after %d bytes, and got %d", stream.afterBytes, stream.Len())
			}
		})
	}
}

// The node has not applied the replacement, as one that is cut off would not have, when its client reads on.
func TestAnExportAtANodeThatHasMissedTheReplacementOfItsTokenEnds(t *testing.T) {
	const sites, uploadBytes = 20, 300_000
	nodes := startCluster(t, 3)
	c := newCrowd(nodes[0], sites, 1, wire.Shape{Classes: 1, Items: uploadBytes})
	c.upload(c.sites, 1, 7)
	stream := &slowReader{afterBytes: 4 * uploadBytes, meanwhile: sync.OnceFunc(func() {
		c.applying.shut()
		nodes[1].administer("", exchange.AdminOp{AdminTokenHash: new(wire.HashToken("next"))})
		time.Sleep(300 * time.Millisecond)
		time.AfterFunc(time.Second, c.applying.open)
	})}
	require(t, c.Export(node.Caller{Principal: c.principal(adminToken), Of: crowdExchange}, node.ExportQuery{Uploads: true}, stream))
	if stream.Len() > sites/2*uploadBytes {
		t.Errorf("the token was replaced after %d bytes, and got %d", stream.afterBytes, stream.Len())
	}
}

// The reader goes on the moment that the replacement has returned. Small uploads wait in the node's buffer, and must stay there.
func TestANodeThatHasMissedTheReplacementOfATokenBeginsNoFurtherWriteToIt(t *testing.T) {
	for name, copyOut := range map[string]func(*crowd, node.Caller, io.Writer) error{
		"export": func(c *crowd, by node.Caller, w io.Writer) error {
			return c.Export(by, node.ExportQuery{Uploads: true}, w)
		},
		"backup": func(c *crowd, by node.Caller, w io.Writer) error { return c.Backup(by, w, false) },
	} {
		for size, sites := range map[string]int{"the rest fits the buffer": 8, "much is left": 30} {
			t.Run(name+", "+size, func(t *testing.T) {
				const uploadBytes = 50_000
				nodes := startCluster(t, 3)
				c := newCrowd(nodes[0], sites, 1, wire.Shape{Classes: 1, Items: uploadBytes})
				c.upload(c.sites, 1, 7)
				var before int
				stream := &slowReader{afterBytes: 2 * uploadBytes}
				stream.meanwhile = sync.OnceFunc(func() {
					before = stream.Len()
					c.applying.shut()
					nodes[1].administer("", exchange.AdminOp{AdminTokenHash: new(wire.HashToken("next"))})
					time.AfterFunc(300*time.Millisecond, c.applying.open)
				})
				require(t, copyOut(c, node.Caller{Principal: c.principal(adminToken), Of: crowdExchange}, stream))
				if after := stream.Len() - before; after > uploadBytes+1000 || !bytes.Contains(stream.Bytes(), []byte(wire.BadToken)) {
					t.Errorf("the token got %d bytes after its replacement, which is more than the rest of an upload and a refusal", after)
				}
			})
		}
	}
}

type leavingReader struct{ bytes.Buffer }

func (*leavingReader) Prepared(int) error { return io.ErrClosedPipe }

func TestANodeStopsPreparingForACallerWhoHasLeft(t *testing.T) {
	c := newCrowd(startCluster(t, 1)[0], 2, 1, wire.Shape{Classes: 1, Items: 1})
	c.upload(c.sites, 1, 7)
	admin, left := node.Caller{Principal: c.principal(adminToken), Of: crowdExchange}, new(leavingReader)
	if c.Backup(admin, left, false) == nil || c.Export(admin, node.ExportQuery{}, left) == nil || left.Len() > 0 {
		t.Errorf("%d bytes were written", left.Len())
	}
	require(t, c.Backup(admin, io.Discard, false))
}
