package multisha

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"
)

func randomMessages(random *rand.ChaCha8, count int, length func(i int) int) [][]byte {
	messages := make([][]byte, count)
	for i := range messages {
		messages[i] = make([]byte, length(i))
		_, _ = random.Read(messages[i]) // never fails
	}
	return messages
}

func compareWithStandard(t *testing.T, messages [][]byte) {
	t.Helper()
	sums := Sum(messages)
	for i, message := range messages {
		if want := sha256.Sum256(message); sums[i] != want {
			t.Fatalf("message %d of %d, of %d bytes: got %x, want %x", i, len(messages), len(message), sums[i], want)
		}
	}
}

// The lengths cover every way in which the padding can fall across blocks.
func TestEveryLengthAndCountMatchesTheStandardLibrary(t *testing.T) {
	random := rand.NewChaCha8([32]byte{1})
	for length := range 4*blockBytes + 2 {
		for count := range 2*Lanes + 2 {
			compareWithStandard(t, randomMessages(random, count, func(int) int { return length }))
		}
	}
}

func TestMixedLengthsMatchTheStandardLibrary(t *testing.T) {
	random := rand.NewChaCha8([32]byte{2})
	lengths := []int{0, 55, 56, 64, 7018, 7019, 70_000}
	for run := 1; run < 2*Lanes; run++ {
		compareWithStandard(t, randomMessages(random, 150, func(i int) int { return lengths[i/run%len(lengths)] }))
	}
}

func TestLengthsThatDifferALittleMatchTheStandardLibrary(t *testing.T) {
	random := rand.NewChaCha8([32]byte{3})
	for shortest := range 3 * blockBytes {
		compareWithStandard(t, randomMessages(random, 2*Lanes+3, func(int) int { return shortest + int(random.Uint64()%4) }))
	}
}

func BenchmarkSum(b *testing.B) {
	for _, count := range []int{1, 2, 7, 12, 13, Lanes} {
		messages := randomMessages(rand.NewChaCha8([32]byte{}), count, func(int) int { return 7018 })
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			for b.Loop() {
				Sum(messages)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*count), "ns/message")
		})
	}
}
