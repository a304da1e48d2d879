#include "textflag.h"

// Adds the eight probabilities in x, times the weight, to the totals at the given offset.
#define ADD8(x, z, offset) \
	VPMOVZXWQ x, z             \
	VPMULLQ   Z24, z, z        \
	VPADDQ    offset(DI), z, z \
	VMOVDQU64 z, offset(DI)

// func accumulateAVX512(totals *uint64, values *byte, blocks int, weight uint64, table *[256]uint16)
TEXT ·accumulateAVX512(SB), NOSPLIT, $0-40
	MOVQ totals+0(FP), DI
	MOVQ values+8(FP), SI
	MOVQ blocks+16(FP), CX
	MOVQ weight+24(FP), AX
	MOVQ table+32(FP), DX

	VPBROADCASTQ AX, Z24

	// The whole table fits in eight registers: two for each quarter.
	VMOVDQU64 0(DX), Z16
	VMOVDQU64 64(DX), Z17
	VMOVDQU64 128(DX), Z18
	VMOVDQU64 192(DX), Z19
	VMOVDQU64 256(DX), Z20
	VMOVDQU64 320(DX), Z21
	VMOVDQU64 384(DX), Z22
	VMOVDQU64 448(DX), Z23

loop:
	// A value's low six bits pick from each quarter, and its top two say which quarter counts.
	VPMOVSXBW (SI), Z0
	VPMOVW2M  Z0, K1     // negative
	VPSLLW    $9, Z0, Z1
	VPMOVW2M  Z1, K2     // bit 6
	VMOVDQA64 Z0, Z1
	VMOVDQA64 Z0, Z2
	VMOVDQA64 Z0, Z3
	VPERMI2W  Z17, Z16, Z0 // -128 to -65
	VPERMI2W  Z19, Z18, Z1 // -64 to -1
	VPERMI2W  Z21, Z20, Z2 // 0 to 63
	VPERMI2W  Z23, Z22, Z3 // 64 to 127
	VMOVDQU16 Z1, K2, Z0
	VMOVDQU16 Z3, K2, Z2
	VMOVDQU16 Z0, K1, Z2

	VEXTRACTI32X4 $1, Z2, X3
	VEXTRACTI32X4 $2, Z2, X4
	VEXTRACTI32X4 $3, Z2, X5
	ADD8(X2, Z2, 0)
	ADD8(X3, Z3, 64)
	ADD8(X4, Z4, 128)
	ADD8(X5, Z5, 192)

	ADDQ $32, SI
	ADDQ $256, DI
	DECQ CX
	JNZ  loop

	VZEROUPPER
	RET
