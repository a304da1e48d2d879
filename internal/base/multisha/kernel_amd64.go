package multisha

import "golang.org/x/sys/cpu"

var hasLanes = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL

// hasPairs says that the processor has the SHA instructions, which package cpu does not report.
var hasPairs = cpu.X86.HasAVX2 && extendedFeatures()&(1<<29) != 0

// These are the numbers of messages from which all the lanes cost less than pairs, and than hashing each by itself.
const fewestBesidePairs, fewestTogether = 13, 7

// lanesFor says how many lanes should take the first of so many messages: all, two or one.
func lanesFor(count int) int {
	switch {
	case hasLanes && (count >= fewestBesidePairs || !hasPairs && count >= fewestTogether):
		return Lanes
	case hasPairs:
		return min(count, 2)
	}
	return 1
}

// roundConstants is K of FIPS 180-4.
var roundConstants = [64]uint32{
	0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5,
	0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174,
	0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da,
	0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967,
	0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13, 0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85,
	0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070,
	0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3,
	0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2,
}

// bigEndian is the shuffle that reverses the bytes of each word.
var bigEndian = [16]byte{3, 2, 1, 0, 7, 6, 5, 4, 11, 10, 9, 8, 15, 14, 13, 12}

// compress takes each lane through its blocks. All lanes must have the same number of whole blocks, and at least one.
func compress(s *state, blocks *[Lanes][]byte, lanes int) {
	if lanes == Lanes {
		compressAVX512(s, blocks, &roundConstants, &bigEndian)
		return
	}
	// The instructions take the words A to H in this order.
	order := [stateWords]int{5, 4, 1, 0, 7, 6, 3, 2}
	var pair [2][stateWords]uint32
	for i, word := range order {
		pair[0][i], pair[1][i] = s[word][0], s[word][1]
	}
	compressPair(&pair, blocks[0], blocks[1][:len(blocks[0])], &roundConstants, &bigEndian)
	for i, word := range order {
		s[word][0], s[word][1] = pair[0][i], pair[1][i]
	}
}

//go:noescape
func compressPair(states *[2][stateWords]uint32, first, second []byte, constants *[64]uint32, shuffle *[16]byte)

// extendedFeatures is EBX of leaf 7 of CPUID, which every processor with AVX2 has.
func extendedFeatures() uint32

//go:noescape
func compressAVX512(s *state, blocks *[Lanes][]byte, constants *[64]uint32, shuffle *[16]byte)
