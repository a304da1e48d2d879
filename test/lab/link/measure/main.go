// Command measure compares the link's model of TCP with the real thing, for journal/fault-injection.md.
//
//	measure -listen :9000                          on one machine
//	measure -to HOST:9000                          on another, with a bad network between them
//	measure -kbit 1000 -rtt 600ms -loss 0.005      the same over the model, with a link for each connection
//
// It prints the mean speed of connections that send all they can, or with -ping the times to an answer for 7 kB.
package main

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/lanternway/logitx/test/lab/link"
)

const pingBytes = 7000

func main() {
	var spec link.Spec
	flag.Float64Var(&spec.Kbit, "kbit", 0, "the model's speed")
	flag.DurationVar(&spec.RTT, "rtt", 0, "the model's round trip")
	flag.DurationVar(&spec.Jitter, "jitter", 0, "the model's jitter")
	flag.Float64Var(&spec.Loss, "loss", 0, "the model's loss")
	listen := flag.String("listen", "", "only receive, at this address")
	to := flag.String("to", "", "send to this address, without the model")
	congestion := flag.String("congestion", "cubic", "the kernel's congestion control, with -to")
	conns := flag.Int("conns", 1, "connections")
	length := flag.Duration("for", 40*time.Second, "how long to send")
	ping := flag.Bool("ping", false, "send 7 kB and wait for an answer, over and over")
	flag.Parse()

	if *listen != "" {
		receive(must(net.Listen("tcp", *listen)))
	}
	dial := func(int) net.Conn {
		dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) (err error) {
			raw.Control(func(fd uintptr) {
				err = syscall.SetsockoptString(int(fd), syscall.IPPROTO_TCP, syscall.TCP_CONGESTION, *congestion)
			})
			return err
		}}
		return must(dialer.Dial("tcp", *to))
	}
	if *to == "" {
		listener := must(net.Listen("tcp", "127.0.0.1:0"))
		go receive(listener)
		dial = func(i int) net.Conn {
			return must(link.New(spec, uint64(i)).Dial(context.Background(), "tcp", listener.Addr().String()))
		}
	}

	measure, unit := bulk, "kbit/s"
	if *ping {
		measure, unit = pings, "ms"
	}
	results := make([][]float64, *conns)
	var running sync.WaitGroup
	for i := range results {
		running.Go(func() { results[i] = measure(dial(i), *length) })
	}
	running.Wait()
	all, sum := slices.Concat(results...), 0.0
	slices.Sort(all)
	for _, x := range all {
		sum += x
	}
	n := len(all)
	fmt.Printf("%s: mean %.0f, median %.0f, p90 %.0f, p99 %.0f, of %d\n", unit, sum/float64(n), all[n/2], all[n*9/10], all[n*99/100], n)
}

// receive reads how long to count bytes for, and answers with the count. Zero asks it to answer pings.
func receive(listener net.Listener) {
	for {
		c := must(listener.Accept())
		go func() {
			defer c.Close()
			var length time.Duration
			binary.Read(c, binary.LittleEndian, &length)
			for length == 0 {
				if _, err := io.CopyN(io.Discard, c, pingBytes); err != nil {
					return
				}
				c.Write([]byte{1})
			}
			c.SetReadDeadline(time.Now().Add(length))
			n, _ := io.Copy(io.Discard, c)
			binary.Write(c, binary.LittleEndian, n)
			c.SetReadDeadline(time.Time{})
			io.Copy(io.Discard, c)
		}()
	}
}

func bulk(c net.Conn, length time.Duration) (kbit []float64) {
	defer c.Close()
	// What is still queued at the end must not load the network during the next measurement.
	if tcp, ok := c.(*net.TCPConn); ok {
		tcp.SetLinger(0)
	}
	binary.Write(c, binary.LittleEndian, length)
	go func() {
		var err error
		for zeros := make([]byte, 64<<10); err == nil; {
			_, err = c.Write(zeros)
		}
	}()
	var n int64
	must(0, binary.Read(c, binary.LittleEndian, &n))
	return []float64{float64(n) * 8 / 1000 / length.Seconds()}
}

func pings(c net.Conn, length time.Duration) (ms []float64) {
	defer c.Close()
	binary.Write(c, binary.LittleEndian, time.Duration(0))
	for end := time.Now().Add(length); time.Now().Before(end); {
		start := time.Now()
		must(c.Write(make([]byte, pingBytes)))
		must(c.Read(make([]byte, 1)))
		ms = append(ms, time.Since(start).Seconds()*1000)
	}
	return ms
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}
