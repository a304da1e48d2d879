#include "textflag.h"

// These are the kernels for processors that have AVX2 but not AVX-512. Most need at least 32 items.
// AVX2 looks up only 16 bytes at a time. Of the kernels that use a table, only accumulate is hot enough to be worth that.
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

// ADD_LANES leaves the sum of a register's four 64-bit lanes in AX. It takes the register by both of its names, and uses X0.
#define ADD_LANES(x, y) \
	VEXTRACTI128 $1, y, X0 \
	VPADDQ       X0, x, x  \
	VPSRLDQ      $8, x, X0 \
	VPADDQ       X0, x, x  \
	VMOVQ        x, AX

// PRODUCTS multiplies 16 values by the sums of their medians, and leaves the sum of each two neighbours in a 32-bit lane.
#define PRODUCTS(offset, into) \
	VPMOVZXBW offset(R8)(AX*1), Y0 \
	VPMOVZXBW offset(R9)(AX*1), Y1 \
	VPADDW    Y1, Y0, Y0           \
	VPMOVZXBW offset(SI)(AX*1), Y1 \
	VPMADDWD  Y1, Y0, into

// func momentsAVX2(values, lower, upper []byte) (sum, products int64)
//
// A sum must not cover an item twice, so this one needs a multiple of 32 items.
TEXT ·momentsAVX2(SB), NOSPLIT, $0-88
	MOVQ  values_base+0(FP), SI
	MOVQ  values_len+8(FP), CX
	MOVQ  lower_base+24(FP), R8
	MOVQ  upper_base+48(FP), R9
	VPXOR Y4, Y4, Y4 // the sum
	VPXOR Y5, Y5, Y5 // the products
	VPXOR Y6, Y6, Y6 // zero
	XORQ  AX, AX

loop:
	VPSADBW (SI)(AX*1), Y6, Y0
	VPADDQ  Y0, Y4, Y4
	PRODUCTS(0, Y2)
	PRODUCTS(16, Y3)
	VPADDD  Y3, Y2, Y2

	// The largest shards would overflow 32 bits, so the lanes are widened in every turn.
	VPUNPCKLDQ Y6, Y2, Y0
	VPUNPCKHDQ Y6, Y2, Y1
	VPADDQ     Y1, Y0, Y0
	VPADDQ     Y0, Y5, Y5
	ADDQ       $32, AX
	CMPQ       AX, CX
	JLT        loop

	ADD_LANES(X4, Y4)
	MOVQ AX, sum+72(FP)
	ADD_LANES(X5, Y5)
	MOVQ AX, products+80(FP)
	VZEROUPPER
	RET

// BROADCAST_QUAD fills a register with one 64-bit number. It takes the register by both of its names.
#define BROADCAST_QUAD(value, x, y) \
	MOVQ         value, AX \
	VMOVQ        AX, x     \
	VPBROADCASTQ x, y

// NEXT_SIXTEEN makes the indices in Y4 for the next 16 entries of the table, and takes 16 off the sizes in Y0.
// Adding 0x70 sets the top bit of any index outside those entries, for which a look-up gives 0.
#define NEXT_SIXTEEN \
	VPADDUSB Y13, Y0, Y4 \
	VPSUBB   Y12, Y0, Y0

// LOOK_UP merges into a register what the indices in Y4 find among the 16 bytes at an offset in the table.
#define LOOK_UP(offset, into) \
	VBROADCASTI128 offset(R8), Y5 \
	VPSHUFB        Y4, Y5, Y5     \
	VPOR           Y5, into, into

// ADD_FOUR adds four probabilities from the stack, times the weight, to their totals.
// AVX2 multiplies only 32 bits by 32, so the weight's halves are in Y10 and Y11.
#define ADD_FOUR(from, to) \
	VPMOVZXWQ from(SP), Y0   \
	VPMULUDQ  Y0, Y11, Y1    \
	VPMULUDQ  Y0, Y10, Y0    \
	VPSLLQ    $32, Y1, Y1    \
	VPADDQ    to(DI), Y0, Y0 \
	VPADDQ    Y1, Y0, Y0     \
	VMOVDQU   Y0, to(DI)

// func accumulateAVX2(totals []uint64, values []byte, weight uint64, table *splitTable)
//
// Like distanceAVX2, it needs a multiple of 32 items.
TEXT ·accumulateAVX2(SB), NOSPLIT, $64-64
	MOVQ         totals_base+0(FP), DI
	MOVQ         values_base+24(FP), SI
	MOVQ         values_len+32(FP), CX
	MOVQ         table+56(FP), R8
	MOVQ         weight+48(FP), AX
	VMOVQ        AX, X10
	VPBROADCASTQ X10, Y10
	VPSRLQ       $32, Y10, Y11
	BROADCAST_QUAD($0x1010101010101010, X12, Y12)
	BROADCAST_QUAD($0x7070707070707070, X13, Y13)
	BROADCAST_QUAD($0x8080808080808080, X14, Y14)
	VPXOR        Y9, Y9, Y9

loop:
	// Y0 gets the size of each value, and Y1 is all ones where the value is above 0.
	VPXOR    (SI), Y14, Y0
	VPCMPGTB Y9, Y0, Y1
	VPABSB   Y0, Y0

	// Y2 gathers the low bytes of the probabilities, and Y3 the high bytes.
	VPXOR Y2, Y2, Y2
	VPXOR Y3, Y3, Y3
	NEXT_SIXTEEN
	LOOK_UP(0, Y2)
	LOOK_UP(96, Y3)
	NEXT_SIXTEEN
	LOOK_UP(16, Y2)
	LOOK_UP(112, Y3)
	NEXT_SIXTEEN
	LOOK_UP(32, Y2)
	LOOK_UP(128, Y3)
	NEXT_SIXTEEN
	LOOK_UP(48, Y2)
	NEXT_SIXTEEN
	LOOK_UP(64, Y2)
	NEXT_SIXTEEN
	LOOK_UP(80, Y2)

	// Flipping all bits subtracts from 65535.
	VPXOR Y1, Y2, Y2
	VPXOR Y1, Y3, Y3

	// Joining the bytes works within each half of a register, so the stack gets items 0 to 7, 16 to 23, 8 to 15 and 24 to 31.
	VPUNPCKLBW Y3, Y2, Y0
	VPUNPCKHBW Y3, Y2, Y1
	VMOVDQU    Y0, 0(SP)
	VMOVDQU    Y1, 32(SP)
	ADD_FOUR(0, 0)
	ADD_FOUR(8, 32)
	ADD_FOUR(32, 64)
	ADD_FOUR(40, 96)
	ADD_FOUR(16, 128)
	ADD_FOUR(24, 160)
	ADD_FOUR(48, 192)
	ADD_FOUR(56, 224)

	ADDQ $32, SI
	ADDQ $256, DI
	SUBQ $32, CX
	JGT  loop
	VZEROUPPER
	RET

// DIVIDE_FOUR leaves the labels of four totals in the low 32 bits of each lane of a register.
//
//  1. It adds half of the weight to each total, which gives the numerator.
//  2. AVX2 cannot convert 64-bit integers to floating point. So the numerator's low half is written into the mantissa of 2^52,
//     and its high half into that of 2^84. Their sum, less those two powers, is the numerator.
//  3. It multiplies by the reciprocal and adds 2^52, which leaves the nearest integer in the mantissa. A label has 16 bits and
//     the product has about 51 that are right, so that integer is the quotient or one more.
//  4. It works out the remainder exactly. If that is negative, it takes one off.
#define DIVIDE_FOUR(offset, into) \
	VPADDQ   offset(SI), Y8, Y0 \
	VPBLENDD $0xaa, Y12, Y0, Y1 \
	VPSRLQ   $32, Y0, into      \
	VPOR     Y13, into, into    \
	VSUBPD   Y14, into, into    \
	VADDPD   Y1, into, into     \
	VMULPD   Y9, into, into     \
	VADDPD   Y12, into, into    \
	VPMULUDQ into, Y10, Y1      \
	VPSUBQ   Y1, Y0, Y0         \
	VPMULUDQ into, Y11, Y1      \
	VPSLLQ   $32, Y1, Y1        \
	VPSUBQ   Y1, Y0, Y0         \
	VPSRLQ   $63, Y0, Y0        \
	VPSUBQ   Y0, into, into

// func divideAVX2(labels []byte, totals []uint64, weight uint64, reciprocal float64)
//
// It needs a multiple of 8 totals.
TEXT ·divideAVX2(SB), NOSPLIT, $0-64
	MOVQ         labels_base+0(FP), DI
	MOVQ         totals_base+24(FP), SI
	MOVQ         totals_len+32(FP), CX
	MOVQ         weight+48(FP), BX
	VBROADCASTSD reciprocal+56(FP), Y9
	BROADCAST_QUAD(BX, X10, Y10)
	VPSRLQ       $32, Y10, Y11
	VPSRLQ       $1, Y10, Y8
	BROADCAST_QUAD($0x4330000000000000, X12, Y12) // 2^52
	BROADCAST_QUAD($0x4530000000000000, X13, Y13) // 2^84
	VADDPD       Y12, Y13, Y14

loop:
	DIVIDE_FOUR(0, Y2)
	DIVIDE_FOUR(32, Y3)
	VSHUFPS      $0x88, Y3, Y2, Y2 // takes the low 32 bits of each lane, but interleaves the two inputs
	VPERMQ       $0xd8, Y2, Y2     // puts them back in order
	VEXTRACTI128 $1, Y2, X3
	VPACKUSDW    X3, X2, X2
	VMOVDQU      X2, (DI)

	ADDQ $64, SI
	ADDQ $16, DI
	SUBQ $8, CX
	JGT  loop
	VZEROUPPER
	RET
