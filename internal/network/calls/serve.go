package calls

import (
	"context"
	"net"
	"sync"

	"github.com/lanternway/logitx/internal/base/pace"
)

// A Handler appends the answer to a request to dst. ctx ends once the caller has stopped waiting.
type Handler func(ctx context.Context, request, dst []byte) []byte

// mostReusedBytes keeps a few large answers from holding their memory for long.
const mostReusedBytes = 256 << 10

var frames = sync.Pool{New: func() any { return new(emptyFrame()) }}

// Serve answers the calls of one connection, each on a goroutine of its own. It returns once the connection and all of them have ended.
func Serve(c net.Conn, handle Handler) {
	var work sync.WaitGroup
	defer work.Wait()
	connected, end := context.WithCancel(context.Background())
	defer end()
	defer c.Close()
	out := newSender(c)
	work.Go(func() {
		for more := true; more; more = pace.Sleep(connected, pulseEvery) {
			out.send(connected, pulseNumber, emptyFrame())
		}
	})
	var cancels sync.Map // a context.CancelFunc for each call that is under way
	for {
		number, request, err := readFrame(c)
		if err != nil {
			return
		}
		if len(request) == 0 {
			if cancel, ok := cancels.Load(number); ok {
				cancel.(context.CancelFunc)()
			}
			continue
		}
		ctx, cancel := context.WithCancel(connected)
		cancels.Store(number, cancel)
		work.Go(func() {
			defer cancels.Delete(number)
			defer cancel()
			frame := frames.Get().(*[]byte)
			*frame = handle(ctx, request, (*frame)[:headerBytes])
			if ctx.Err() == nil {
				out.send(ctx, number, *frame)
			}
			if cap(*frame) <= mostReusedBytes {
				frames.Put(frame)
			}
		})
	}
}
