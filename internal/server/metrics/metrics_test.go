package metrics

import (
	"testing"
	"time"
)

// BenchmarkUpload is all that counting adds to an upload, with every core on the same series.
func BenchmarkUpload(b *testing.B) {
	m := New()
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			m.Upload(time.Now(), nil)
		}
	})
}
