// Package multisha works out the SHA-256 of many messages at once.
//
// One message gives a processor little to do side by side, since each round needs the one before it. With AVX-512,
// sixteen messages of one number of blocks go through the rounds together, one in each lane of the registers. That takes about a third
// of the time of the processor's own SHA instructions. Fewer messages, and all without AVX-512, go through those instructions in pairs.
// Every other message is left to crypto/sha256.
package multisha

import (
	"crypto/sha256"
	"encoding/binary"
)

const (
	// Lanes is how many messages are hashed together.
	Lanes = 16

	blockBytes  = sha256.BlockSize
	lengthBytes = 8
	stateWords  = 8
)

// Sum returns the SHA-256 of each message. Only neighbours of nearly one length are hashed together.
func Sum(messages [][]byte) [][sha256.Size]byte {
	sums := make([][sha256.Size]byte, len(messages))
	for done := 0; done < len(messages); {
		rest := messages[done:]
		count := 1
		for count < min(len(rest), Lanes) && blocksOf(rest[count]) == blocksOf(rest[0]) {
			count++
		}
		if lanes := lanesFor(count); lanes > 1 {
			count = min(count, lanes)
			sumTogether(sums[done:], rest[:count], lanes)
		} else {
			count, sums[done] = 1, sha256.Sum256(rest[0])
		}
		done += count
	}
	return sums
}

// blocks counts a message's whole blocks, and those of its tail: its last bytes, a set bit, zeros and its length.
type blocks struct{ whole, tail int }

func blocksOf(message []byte) blocks {
	return blocks{len(message) / blockBytes, 1 + (len(message)%blockBytes+lengthBytes)/blockBytes}
}

// A state has each word of the hash in each lane.
type state [stateWords][Lanes]uint32

// initial is H(0) of FIPS 180-4.
var initial = [stateWords]uint32{0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19}

// sumTogether hashes messages that have the same blocks and are no more than the lanes.
func sumTogether(sums [][sha256.Size]byte, messages [][]byte, lanes int) {
	var s state
	for word := range s {
		for lane := range lanes {
			s[word][lane] = initial[word]
		}
	}
	each := blocksOf(messages[0])
	wholeBytes, tailBytes := each.whole*blockBytes, each.tail*blockBytes
	var tails [Lanes][2 * blockBytes]byte
	var heads, ends [Lanes][]byte
	for lane := range lanes {
		message := messages[lane%len(messages)] // a spare lane repeats another
		heads[lane] = message[:wholeBytes]
		tail := tails[lane][:tailBytes]
		copied := copy(tail, message[wholeBytes:])
		tail[copied] = 0x80
		binary.BigEndian.PutUint64(tail[tailBytes-lengthBytes:], 8*uint64(len(message)))
		ends[lane] = tail
	}
	if wholeBytes > 0 {
		compress(&s, &heads, lanes)
	}
	compress(&s, &ends, lanes)

	for lane := range messages {
		for word := range s {
			binary.BigEndian.PutUint32(sums[lane][4*word:], s[word][lane])
		}
	}
}
