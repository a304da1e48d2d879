// Package delegate has a version's labels blended by a node that holds its payloads, which are a hundred times
// the size of its list. Labels are a pure function of the list, so that node's own ledger plays no part.
package delegate

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"net"
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/base/panics"
	"github.com/lanternway/logitx/internal/consensus/blend"
	"github.com/lanternway/logitx/internal/network/idle"
	"github.com/lanternway/logitx/internal/network/peer"
)

// An answer is a checksum, then which classes are present, and then the exact labels. The checksum joins that of the labels to the
// checksum of the job as it was when they had been made.
const checksumBytes = 4

// ErrDeclined is sent as labels with a wrong checksum, which a node of any release discards without hanging up.
var ErrDeclined = errors.New("the peer has declined the job, or the job or its labels have changed in memory")

// Delegates does peers' jobs, and gives them this node's.
type Delegates struct {
	network *peer.Network
	pools   sync.Map // an *idle.Pool for each address
}

type address struct{ name, peer string }

// New serves peers with do, which must not keep the job. All connections end with the network.
func New(network *peer.Network, catcher *panics.Catcher, do func(*Job) (*blend.Labels, error)) *Delegates {
	network.Handle(service, func(_ string, c net.Conn) {
		_ = catcher.Run("the blending for other nodes", func() { serve(c, do) }) // the peer sees the connection end
	})
	return &Delegates{network: network}
}

// serve does the jobs of one connection until anything fails. The peer then fetches the payloads instead.
func serve(c net.Conn, do func(*Job) (*blend.Labels, error)) {
	var jobs reader
	var answer []byte
	for c.SetDeadline(time.Now().Add(2*idle.MaxAge)) == nil {
		job, err := jobs.read(c)
		if err != nil {
			return
		}
		labels, err := do(job)
		var corruption uint32
		if errors.Is(err, ErrDeclined) {
			labels = blend.NewLabels(make([]byte, job.Classes), make([]byte, 2*job.Shape().Values()))
			corruption = math.MaxUint32
		} else if err != nil {
			return
		}
		answer = binary.LittleEndian.AppendUint32(answer[:0], labels.Checksum()^job.Checksum()^corruption)
		answer = append(answer, labels.Present...)
		answer = append(answer, labels.Exact...)
		if _, err := c.Write(answer); err != nil {
			return
		}
	}
}

// Ask has the named node do a job, for as long as ctx lasts.
func (d *Delegates) Ask(ctx context.Context, name, peer string, job *Job) (*blend.Labels, error) {
	pool, _ := d.pools.LoadOrStore(address{name, peer}, new(idle.Pool))
	dial := func() (net.Conn, error) { return d.network.Dial(ctx, name, peer, service) }
	answer := make([]byte, checksumBytes+int(job.Classes)+2*job.Shape().Values())
	err := pool.(*idle.Pool).Call(ctx, dial, func(c *idle.Conn) error {
		c.Buffer = job.append(c.Buffer[:0])
		_, err := c.Write(c.Buffer)
		if err == nil {
			_, err = io.ReadFull(c, answer)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	body := answer[checksumBytes:]
	labels := blend.NewLabels(body[:job.Classes:job.Classes], body[job.Classes:])
	if labels.Checksum()^job.Checksum() != binary.LittleEndian.Uint32(answer) {
		return nil, ErrDeclined
	}
	return labels, nil
}
