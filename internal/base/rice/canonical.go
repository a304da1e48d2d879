package rice

import (
	"bytes"
	"math/bits"
)

// A row is canonical if it is the only one with its header and its values: no number is too large for a byte once it
// has been multiplied by the step, the padding repeats the last value, and the bits that mean nothing are 0.
// The header itself is the encoder's choice.

// DecodeCanonicalRows is DecodeRows for rows that a stranger has written. It is also false unless they are canonical.
func DecodeCanonicalRows(dst []byte, rows, count int, packed []byte) (ok bool) {
	return decodeRows(dst, rows, count, packed, true)
}

// A quotientSurvey has the sum of a row's quotients, and in some byte of seen each bit that any of them has.
type quotientSurvey struct {
	seen uint64
	sum  int
}

func surveyQuotients(quotients []byte) quotientSurvey {
	const bias = 0x80
	seen, sum := survey(quotients, 0)
	sum -= bias * len(quotients)
	if seen&topBits != 0 { // the survey has taken those for negative
		sum = 0
		for _, q := range quotients {
			sum += int(q)
		}
	}
	return quotientSurvey{seen, sum}
}

// areCanonical tests so many quotients, which were read from codes.
func (q quotientSurvey) areCanonical(count int, codes []byte, h header) bool {
	// A quotient that has wrapped around makes the codes longer than the sum, and so does a one after the last.
	length := 8*(len(codes)-1) + bits.Len8(codes[len(codes)-1])
	return length == count+q.sum && q.seen&^(uint64(0xff>>(h.step+h.width))*lowBits) == 0
}

// isPaddedWithLast says whether all from the last of count values on are equal.
func isPaddedWithLast(row []byte, count int) bool {
	return bytes.Equal(row[count-1:len(row)-1], row[count:])
}
