package transport

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestAStreamOutlastsABodyThatIsSilentForAMinute(t *testing.T) {
	for _, firstBytes := range []int{0, 100, chunkBytes, 3*chunkBytes + 1} {
		synctest.Test(t, func(t *testing.T) {
			data := make([]byte, 4*chunkBytes)
			_, _ = rand.NewChaCha8([32]byte{}).Read(data)
			body, giver := io.Pipe()
			go func() {
				if firstBytes > 0 {
					_, _ = giver.Write(data[:firstBytes])
				}
				time.Sleep(time.Minute)
				_, _ = giver.Write(data[firstBytes:])
				_ = giver.Close()
			}()
			begun := newTrickle(t.Context(), body)
			near, far := net.Pipe()
			defer far.Close()
			go func() { _ = writeChunks(near, begun) }() // the reader sees any failure
			if got, err := io.ReadAll(&chunkReader{conn: far}); err != nil || !bytes.Equal(got, data) {
				t.Errorf("after %d bytes at first, %d of %d came: %v", firstBytes, len(got), len(data), err)
			}
		})
	}
}
