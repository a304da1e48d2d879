//go:build linux

package main

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"hash/crc32"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
)

// bitWriter writes a DEFLATE stream.
type bitWriter struct {
	bytes []byte
	count int
}

func (w *bitWriter) put(value, bits int) {
	for i := range bits {
		if w.count%8 == 0 {
			w.bytes = append(w.bytes, 0)
		}
		w.bytes[len(w.bytes)-1] |= byte(value>>i&1) << (w.count % 8)
		w.count++
	}
}

// code writes a Huffman code, which goes from its highest bit down.
func (w *bitWriter) code(value, bits int) {
	for i := bits - 1; i >= 0; i-- {
		w.put(value>>i, 1)
	}
}

// emptyBlock writes a block that has no values, and a code of its own whose longest word has 15 bits.
func (w *bitWriter) emptyBlock() {
	w.put(0, 1)  // not the last
	w.put(2, 2)  // with a code of its own
	w.put(0, 5)  // 257 literals
	w.put(15, 5) // 16 offsets
	w.put(15, 4) // 19 lengths, of which 1 to 15 and "many zeros" have four bits each
	for _, symbol := range []int{16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15} {
		if symbol == 0 || symbol == 16 || symbol == 17 {
			w.put(0, 3)
		} else {
			w.put(4, 3)
		}
	}
	lengths := func(all ...int) {
		for _, length := range all {
			w.code(length-1, 4)
		}
	}
	zeros := func(run int) {
		w.code(15, 4)
		w.put(run-11, 7)
	}
	lengths(2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 15)
	zeros(138)
	zeros(103)
	lengths(1) // the end of the block
	lengths(1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 15)
	w.code(0, 1)
}

// costlyFrame has valid checksums and a permitted size. Its values are hundreds of empty blocks.
func costlyFrame(classes, items int) []byte {
	var w bitWriter
	for len(w.bytes) < 4*classes*items {
		w.emptyBlock()
	}
	body := append(bytes.Repeat([]byte{1}, classes), w.bytes...)
	le := binary.LittleEndian
	h := le.AppendUint16([]byte{wire.Format, byte(wire.Packed)}, uint16(classes))
	h = le.AppendUint32(le.AppendUint32(le.AppendUint64(le.AppendUint32(h, 0), 1), 1), uint32(len(body)))
	h = le.AppendUint32(h, crc32.ChecksumIEEE(h))
	return le.AppendUint32(append(h, body...), crc32.ChecksumIEEE(body))
}

// repeatFrame opens as many requests as a site may. Once start is closed, each sends one frame again and again.
func repeatFrame(d desk, site *client.Client, next []byte, start <-chan struct{}) (open *atomic.Int64) {
	open = new(atomic.Int64)
	for range 16 {
		frames, answers := endlessUploads(d, site)
		open.Add(1)
		go func() {
			<-start
			for err := error(nil); err == nil; {
				_, err = frames.Write(next)
			}
		}()
		go func() {
			defer open.Add(-1)
			for answers.Decode(new(json.RawMessage)) == nil {
			}
		}()
	}
	return open
}

// Revoking is the remedy that docs/design/security.md gives against a site that misbehaves. It must end what the site has open.
func TestRevokingASiteEndsItsOpenUploadRequests(t *testing.T) {
	intact := func(site *client.Client) []byte { return frame(site, 1, 2, 500) }
	malformed := func(*client.Client) []byte { return costlyFrame(14, 500) }
	for name, makeFrame := range map[string]func(*client.Client) []byte{"sound frames": intact, "malformed frames": malformed} {
		t.Run(name, func(t *testing.T) {
			d, _ := pinnedNodes(t, 1)
			rogue, start := d.client("rogue.json"), make(chan struct{})
			open := repeatFrame(d, rogue, makeFrame(rogue), start)
			d.run("site revoke rogue --exchange x")
			close(start)
			const limit = 5 * time.Second
			if !within(limit, func() bool { return open.Load() == 0 }) {
				t.Errorf("%v after the revocation, %d of the site's requests are open", limit, open.Load())
			}
		})
	}
}

func TestASiteThatSendsCostlyFramesCannotStopTheOthers(t *testing.T) {
	d, _ := pinnedNodes(t, 1)
	start := make(chan struct{})
	repeatFrame(d, d.client("rogue.json"), costlyFrame(14, 500), start)
	began, before := time.Now(), processorTime(d)
	close(start)
	time.Sleep(5 * time.Second)
	if cores := (processorTime(d) - before).Seconds() / time.Since(began).Seconds(); cores > 0.6 {
		t.Errorf("one site's frames kept %.2f of the node's two cores busy", cores)
	}
}
