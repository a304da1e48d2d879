#include "textflag.h"

// The names are those of FIPS 180-4, section 6.2.2. Each register has one 32-bit word of each of the sixteen messages.
// Z0 to Z7 are the working variables a to h, which change places by renaming. Z16 to Z31 are the last sixteen words
// of the message schedule. Z8 to Z13 are scratch.

// These are the truth tables of VPTERNLOGD.
#define XOR3     $0x96
#define CHOOSE   $0xca
#define MAJORITY $0xe8

#define SLICE_BYTES 24

// GATHER puts 16 bytes of each of the messages m, m+4, m+8 and m+12 in z, whose low quarter is x.
// SI points at the slices, and DX is the offset of the block.
#define GATHER(m, offset, x, z) \
	MOVQ         ((m+0)*SLICE_BYTES)(SI), R8  \
	MOVQ         ((m+4)*SLICE_BYTES)(SI), R9  \
	MOVQ         ((m+8)*SLICE_BYTES)(SI), R10 \
	MOVQ         ((m+12)*SLICE_BYTES)(SI), R11 \
	VMOVDQU32    offset(R8)(DX*1), x          \
	VINSERTI32X4 $1, offset(R9)(DX*1), z, z   \
	VINSERTI32X4 $2, offset(R10)(DX*1), z, z  \
	VINSERTI32X4 $3, offset(R11)(DX*1), z, z  \
	VPSHUFB      Z14, z, z

// LOAD4 loads four words of the block. It transposes what it has gathered, so that message m comes to be in lane m.
#define LOAD4(offset, w0, w1, w2, w3) \
	GATHER(0, offset, X8, Z8)   \
	GATHER(1, offset, X9, Z9)   \
	GATHER(2, offset, X10, Z10) \
	GATHER(3, offset, X11, Z11) \
	VPUNPCKLDQ  Z9, Z8, Z12     \
	VPUNPCKHDQ  Z9, Z8, Z8      \
	VPUNPCKLDQ  Z11, Z10, Z13   \
	VPUNPCKHDQ  Z11, Z10, Z10   \
	VPUNPCKLQDQ Z13, Z12, w0    \
	VPUNPCKHQDQ Z13, Z12, w1    \
	VPUNPCKLQDQ Z10, Z8, w2     \
	VPUNPCKHQDQ Z10, Z8, w3

// BIG_SIGMA leaves the exclusive or of three rotations of x in Z8.
#define BIG_SIGMA(x, r1, r2, r3) \
	VPRORD     $r1, x, Z8  \
	VPRORD     $r2, x, Z9  \
	VPRORD     $r3, x, Z10 \
	VPTERNLOGD XOR3, Z10, Z9, Z8

// ROUND leaves the new e in d, and the new a in h. BX points at the constants of these sixteen rounds.
#define ROUND(a, b, c, d, e, f, g, h, w, t) \
	VPADDD.BCST (4*t)(BX), w, Z11   \
	VPADDD      Z11, h, h           \
	VMOVDQA32   e, Z11              \
	VPTERNLOGD  CHOOSE, g, f, Z11   \
	VPADDD      Z11, h, h           \
	BIG_SIGMA(e, 6, 11, 25)         \
	VPADDD      Z8, h, h            \
	VPADDD      h, d, d             \
	VMOVDQA32   a, Z11              \
	VPTERNLOGD  MAJORITY, c, b, Z11 \
	BIG_SIGMA(a, 2, 13, 22)         \
	VPADDD      Z11, Z8, Z8         \
	VPADDD      Z8, h, h

// ADD_SIGMA adds the exclusive or of two rotations and a shift of x to w.
#define ADD_SIGMA(x, r1, r2, shift, w) \
	VPRORD     $r1, x, Z8        \
	VPRORD     $r2, x, Z9        \
	VPSRLD     $shift, x, Z10    \
	VPTERNLOGD XOR3, Z10, Z9, Z8 \
	VPADDD     Z8, w, w

// SCHEDULE replaces word t of the schedule with word t+16. It is given the words t, t+1, t+9 and t+14.
#define SCHEDULE(w0, w1, w9, w14) \
	VPADDD w9, w0, w0           \
	ADD_SIGMA(w1, 7, 18, 3, w0) \
	ADD_SIGMA(w14, 17, 19, 10, w0)

// FINISH adds a working variable to its word of the state.
#define FINISH(word, z) \
	VPADDD    (64*word)(DI), z, z \
	VMOVDQU32 z, (64*word)(DI)

// func compressAVX512(s *state, blocks *[Lanes][]byte, constants *[64]uint32, shuffle *[16]byte)
TEXT ·compressAVX512(SB), NOSPLIT, $0-32
	MOVQ            s+0(FP), DI
	MOVQ            blocks+8(FP), SI
	XORQ            DX, DX
	MOVQ            shuffle+24(FP), AX
	VBROADCASTI32X4 (AX), Z14
	VMOVDQU32       0(DI), Z0
	VMOVDQU32       64(DI), Z1
	VMOVDQU32       128(DI), Z2
	VMOVDQU32       192(DI), Z3
	VMOVDQU32       256(DI), Z4
	VMOVDQU32       320(DI), Z5
	VMOVDQU32       384(DI), Z6
	VMOVDQU32       448(DI), Z7

block:
	LOAD4(0, Z16, Z17, Z18, Z19)
	LOAD4(16, Z20, Z21, Z22, Z23)
	LOAD4(32, Z24, Z25, Z26, Z27)
	LOAD4(48, Z28, Z29, Z30, Z31)
	MOVQ constants+16(FP), BX
	MOVQ $3, CX

sixteenRounds:
	ROUND(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z16, 0)
	SCHEDULE(Z16, Z17, Z25, Z30)
	ROUND(Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z17, 1)
	SCHEDULE(Z17, Z18, Z26, Z31)
	ROUND(Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z18, 2)
	SCHEDULE(Z18, Z19, Z27, Z16)
	ROUND(Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z19, 3)
	SCHEDULE(Z19, Z20, Z28, Z17)
	ROUND(Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z20, 4)
	SCHEDULE(Z20, Z21, Z29, Z18)
	ROUND(Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z21, 5)
	SCHEDULE(Z21, Z22, Z30, Z19)
	ROUND(Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z22, 6)
	SCHEDULE(Z22, Z23, Z31, Z20)
	ROUND(Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z23, 7)
	SCHEDULE(Z23, Z24, Z16, Z21)
	ROUND(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z24, 8)
	SCHEDULE(Z24, Z25, Z17, Z22)
	ROUND(Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z25, 9)
	SCHEDULE(Z25, Z26, Z18, Z23)
	ROUND(Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z26, 10)
	SCHEDULE(Z26, Z27, Z19, Z24)
	ROUND(Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z27, 11)
	SCHEDULE(Z27, Z28, Z20, Z25)
	ROUND(Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z28, 12)
	SCHEDULE(Z28, Z29, Z21, Z26)
	ROUND(Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z29, 13)
	SCHEDULE(Z29, Z30, Z22, Z27)
	ROUND(Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z30, 14)
	SCHEDULE(Z30, Z31, Z23, Z28)
	ROUND(Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z31, 15)
	SCHEDULE(Z31, Z16, Z24, Z29)
	ADDQ $64, BX
	DECQ CX
	JNZ  sixteenRounds

	// The last sixteen rounds need no more of the schedule.
	ROUND(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z16, 0)
	ROUND(Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z17, 1)
	ROUND(Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z18, 2)
	ROUND(Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z19, 3)
	ROUND(Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z20, 4)
	ROUND(Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z21, 5)
	ROUND(Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z22, 6)
	ROUND(Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z23, 7)
	ROUND(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z24, 8)
	ROUND(Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z25, 9)
	ROUND(Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z26, 10)
	ROUND(Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z27, 11)
	ROUND(Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z28, 12)
	ROUND(Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z29, 13)
	ROUND(Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z30, 14)
	ROUND(Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z31, 15)

	FINISH(0, Z0)
	FINISH(1, Z1)
	FINISH(2, Z2)
	FINISH(3, Z3)
	FINISH(4, Z4)
	FINISH(5, Z5)
	FINISH(6, Z6)
	FINISH(7, Z7)
	ADDQ $64, DX
	CMPQ DX, 8(SI) // the length of the first slice
	JLT  block
	VZEROUPPER
	RET
