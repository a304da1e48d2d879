#include "textflag.h"

// These are the byte kernels for processors that have AVX2 but not AVX-512. They need at least 32 items.
// The kernels that look up a table have no such form, because AVX2 has no look-up that is wide enough.
//
// AVX2 cannot mask bytes. Instead, the last turn of a loop covers the last 32 items, some of them for a second time.
// AX is the index of the current turn, and CX that of the last turn.

// NEXT_TURN returns after the last turn. Otherwise it goes on to the next 32 items, or to the last 32.
#define NEXT_TURN \
	CMPQ    AX, CX  \
	JLT     3(PC)   \
	VZEROUPPER      \
	RET             \
	ADDQ    $32, AX \
	CMPQ    AX, CX  \
	CMOVQGT CX, AX  \
	JMP     loop

// func calibrateAVX2(dst, values []byte, scale, biasedOffset int64)
TEXT ·calibrateAVX2(SB), NOSPLIT, $0-64
	MOVQ dst_base+0(FP), DI
	MOVQ values_base+24(FP), SI
	MOVQ values_len+32(FP), CX
	SUBQ $32, CX

	// The multiplication is that of calibrateAVX512.
	MOVQ         scale+48(FP), AX
	SHLQ         $9, AX
	VMOVQ        AX, X4
	VPBROADCASTW X4, Y4
	MOVQ         biasedOffset+56(FP), AX
	VMOVQ        AX, X5
	VPBROADCASTW X5, Y5
	XORQ         AX, AX

loop:
	VPMOVSXBW (SI)(AX*1), Y0
	VPMOVSXBW 16(SI)(AX*1), Y1
	VPSLLW    $2, Y0, Y0
	VPSLLW    $2, Y1, Y1
	VPMULHRSW Y4, Y0, Y0
	VPMULHRSW Y4, Y1, Y1
	VPADDW    Y5, Y0, Y0
	VPADDW    Y5, Y1, Y1
	VPACKUSWB Y1, Y0, Y0    // clamps to a byte, but interleaves the two inputs
	VPERMQ    $0xd8, Y0, Y0 // puts them back in order
	VMOVDQU   Y0, (DI)(AX*1)
	NEXT_TURN

// func orderAVX2(low, high []byte)
TEXT ·orderAVX2(SB), NOSPLIT, $0-48
	MOVQ low_base+0(FP), DI
	MOVQ low_len+8(FP), CX
	MOVQ high_base+24(FP), SI
	SUBQ $32, CX
	XORQ AX, AX

loop:
	VMOVDQU (DI)(AX*1), Y0
	VMOVDQU (SI)(AX*1), Y1
	VPMINUB Y0, Y1, Y2
	VPMAXUB Y0, Y1, Y3
	VMOVDQU Y2, (DI)(AX*1)
	VMOVDQU Y3, (SI)(AX*1)
	NEXT_TURN

// func clampAVX2(dst, values, lower, upper []byte, width int64)
TEXT ·clampAVX2(SB), NOSPLIT, $0-104
	MOVQ         dst_base+0(FP), DI
	MOVQ         values_base+24(FP), SI
	MOVQ         values_len+32(FP), CX
	MOVQ         lower_base+48(FP), R8
	MOVQ         upper_base+72(FP), R9
	MOVQ         width+96(FP), AX
	VMOVQ        AX, X4
	VPBROADCASTB X4, Y4
	SUBQ         $32, CX
	XORQ         AX, AX

loop:
	VMOVDQU  (R8)(AX*1), Y1
	VPSUBUSB Y4, Y1, Y1
	VPADDUSB (R9)(AX*1), Y4, Y2
	VPMAXUB  (SI)(AX*1), Y1, Y0
	VPMINUB  Y2, Y0, Y0
	VMOVDQU  Y0, (DI)(AX*1)
	NEXT_TURN

// func distanceAVX2(values, lower, upper []byte) uint64
//
// A sum must not cover an item twice, so this one needs a multiple of 32 items.
TEXT ·distanceAVX2(SB), NOSPLIT, $0-80
	MOVQ  values_base+0(FP), SI
	MOVQ  values_len+8(FP), CX
	MOVQ  lower_base+24(FP), R8
	MOVQ  upper_base+48(FP), R9
	VPXOR Y4, Y4, Y4
	XORQ  AX, AX

loop:
	VMOVDQU (SI)(AX*1), Y0
	VPSADBW (R8)(AX*1), Y0, Y1
	VPSADBW (R9)(AX*1), Y0, Y2
	VPADDQ  Y1, Y4, Y4
	VPADDQ  Y2, Y4, Y4
	ADDQ    $32, AX
	CMPQ    AX, CX
	JLT     loop

	// Add up the four lanes.
	VEXTRACTI128 $1, Y4, X0
	VPADDQ       X0, X4, X4
	VPSRLDQ      $8, X4, X0
	VPADDQ       X0, X4, X4
	VMOVQ        X4, AX
	MOVQ         AX, ret+72(FP)
	VZEROUPPER
	RET
