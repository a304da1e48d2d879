package history

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

// fields takes a line apart. After the first error every field is zero, which is safe as an index.
type fields struct {
	rest string
	err  error
}

func (f *fields) fail(format string, args ...any) {
	if f.err == nil {
		f.err = fmt.Errorf(format, args...)
	}
}

func (f *fields) word() (w string) {
	w, f.rest, _ = strings.Cut(f.rest, " ")
	return w
}

// upTo reads a decimal number no larger than limit.
func (f *fields) upTo(limit uint64) uint64 {
	w := f.word()
	n, err := strconv.ParseUint(w, 10, 64)
	if err != nil || n > limit {
		f.fail("%.40q is not a number from 0 to %d", w, limit)
		return 0
	}
	return n
}

func (f *fields) u8() uint8          { return uint8(f.upTo(math.MaxUint8)) }
func (f *fields) u32() uint32        { return uint32(f.upTo(math.MaxUint32)) }
func (f *fields) u64() uint64        { return f.upTo(math.MaxUint64) }
func (f *fields) flag() bool         { return f.upTo(1) == 1 }
func (f *fields) index(n int) uint32 { return uint32(f.upTo(uint64(n - 1))) }

func (f *fields) time() time.Duration {
	n, err := strconv.ParseInt(f.word(), 10, 64)
	if err != nil {
		f.fail("a time: %w", err)
	}
	return time.Duration(n)
}

func (f *fields) hash() uint64 {
	n, err := strconv.ParseUint(f.word(), 16, 64)
	if err != nil {
		f.fail("a hash: %w", err)
	}
	return n
}

func (f *fields) bytes(n int) []byte {
	b, err := hex.DecodeString(f.word())
	if err != nil || len(b) != n {
		f.fail("expected %d bytes in hex", n)
	}
	return b
}

func (f *fields) object(v any) {
	if err := json.Unmarshal([]byte(f.rest), v); err != nil {
		f.fail("%w", err)
	}
	f.rest = ""
}

// oneOf reads one of names, and returns its index.
func oneOf[S ~string](f *fields, names []S) int {
	w := f.word()
	i := slices.Index(names, S(w))
	if i < 0 {
		f.fail("%.40q is not one of %v", w, names)
	}
	return max(i, 0)
}
