#include "textflag.h"

// Each of two messages has two registers for its state, and four for the last sixteen words of its schedule.
// X0 is the operand that SHA256RNDS2 implies, X13 is spare, and X14 has the shuffle.

// ROUNDS does four rounds.
#define ROUNDS(group, words, abef, cdgh) \
	MOVOU       (16*group)(DX), X0 \
	PADDD       words, X0          \
	SHA256RNDS2 X0, abef, cdgh     \
	PSHUFD      $0x0e, X0, X0      \
	SHA256RNDS2 X0, cdgh, abef

// SCHEDULE replaces the oldest four words with the next four.
#define SCHEDULE(oldest, older, newer, newest) \
	SHA256MSG1 older, oldest  \
	MOVO       newest, X13    \
	PALIGNR    $4, newer, X13 \
	PADDD      X13, oldest    \
	SHA256MSG2 newest, oldest

#define FIRST_ROUNDS(group, a, b) \
	MOVOU  (16*group)(SI), a \
	MOVOU  (16*group)(DI), b \
	PSHUFB X14, a            \
	PSHUFB X14, b            \
	ROUNDS(group, a, X1, X2) \
	ROUNDS(group, b, X7, X8)

#define LATER_ROUNDS(group, a0, a1, a2, a3, b0, b1, b2, b3) \
	SCHEDULE(a0, a1, a2, a3)  \
	SCHEDULE(b0, b1, b2, b3)  \
	ROUNDS(group, a0, X1, X2) \
	ROUNDS(group, b0, X7, X8)

#define SIXTEEN_ROUNDS(group) \
	LATER_ROUNDS((group+0), X3, X4, X5, X6, X9, X10, X11, X12) \
	LATER_ROUNDS((group+1), X4, X5, X6, X3, X10, X11, X12, X9) \
	LATER_ROUNDS((group+2), X5, X6, X3, X4, X11, X12, X9, X10) \
	LATER_ROUNDS((group+3), X6, X3, X4, X5, X12, X9, X10, X11)

#define ADD_TO_STATE(at, x) \
	MOVOU at(AX), X13 \
	PADDD X13, x      \
	MOVOU x, at(AX)

// func compressPair(states *[2][8]uint32, first, second []byte, constants *[64]uint32, shuffle *[16]byte)
TEXT ·compressPair(SB), NOSPLIT, $0-72
	MOVQ  states+0(FP), AX
	MOVQ  first_base+8(FP), SI
	MOVQ  first_len+16(FP), CX
	MOVQ  second_base+32(FP), DI
	MOVQ  constants+56(FP), DX
	MOVQ  shuffle+64(FP), BX
	MOVOU (BX), X14
	MOVOU (AX), X1
	MOVOU 16(AX), X2
	MOVOU 32(AX), X7
	MOVOU 48(AX), X8

block:
	FIRST_ROUNDS(0, X3, X9)
	FIRST_ROUNDS(1, X4, X10)
	FIRST_ROUNDS(2, X5, X11)
	FIRST_ROUNDS(3, X6, X12)
	SIXTEEN_ROUNDS(4)
	SIXTEEN_ROUNDS(8)
	SIXTEEN_ROUNDS(12)
	ADD_TO_STATE(0, X1)
	ADD_TO_STATE(16, X2)
	ADD_TO_STATE(32, X7)
	ADD_TO_STATE(48, X8)
	ADDQ $64, SI
	ADDQ $64, DI
	SUBQ $64, CX
	JGT  block
	RET

// func extendedFeatures() uint32
TEXT ·extendedFeatures(SB), NOSPLIT, $0-4
	MOVL $7, AX
	XORL CX, CX
	CPUID
	MOVL BX, ret+0(FP)
	RET
