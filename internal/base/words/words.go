// Package words makes the words of a message agree with its numbers.
package words

import "fmt"

type integer interface {
	~int | ~int64 | ~uint32 | ~uint64
}

// Count gives "1 site" or "2 sites", for a noun whose plural ends in s.
func Count[N integer](n N, noun string) string { return CountAs(n, noun, noun+"s") }

// CountAs is for any other noun, or for a phrase with a verb: "1 version follows" or "2 versions follow".
func CountAs[N integer](n N, one, many string) string {
	return fmt.Sprintf("%d %s", n, Agreeing(n, one, many))
}

// Agreeing chooses the words that go with a number which stands elsewhere.
func Agreeing[N integer](n N, one, many string) string {
	if n == 1 {
		return one
	}
	return many
}
