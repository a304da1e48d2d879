#include "go_asm.h"
#include "textflag.h"

// These are the kernels for processors that have AVX2 but not AVX-512. Most need at least 32 items.
// AVX2 looks up only 16 bytes at a time. Of the kernels that use a table, only those that add are hot enough to be worth that.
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

#define EACH_BYTE(value, x, y) \
	MOVQ         value, AX \
	VMOVQ        AX, x     \
	VPBROADCASTB x, y

// func makeCanonicalAVX2(dst, values []byte, excesses *[32]byte)
TEXT ·makeCanonicalAVX2(SB), NOSPLIT, $0-56
	MOVQ           dst_base+0(FP), DI
	MOVQ           values_base+24(FP), SI
	MOVQ           values_len+32(FP), CX
	SUBQ           $32, CX
	MOVQ           excesses+48(FP), DX
	VBROADCASTI128 (DX), Y4
	VBROADCASTI128 16(DX), Y5
	EACH_BYTE($128, X6, Y6)
	EACH_BYTE($const_firstCertain, X7, Y7)
	EACH_BYTE($const_lastCanonical, X8, Y8)
	EACH_BYTE($(128-16), X9, Y9)
	EACH_BYTE($16, X10, Y10)
	XORQ           AX, AX

loop:
	VPXOR    (SI)(AX*1), Y6, Y0
	VPABSB   Y0, Y1
	VPMINUB  Y7, Y1, Y1
	VPSUBUSB Y8, Y1, Y2
	VPSUBB   Y10, Y2, Y3        // a negative index looks up 0, so each is found in only one half of the table
	VPADDB   Y9, Y2, Y2
	VPSHUFB  Y2, Y4, Y2
	VPSHUFB  Y3, Y5, Y3
	VPSUBB   Y2, Y1, Y1
	VPSUBB   Y3, Y1, Y1
	VPSIGNB  Y0, Y1, Y1
	VPXOR    Y6, Y1, Y1
	VMOVDQU  Y1, (DI)(AX*1)
	NEXT_TURN

// func sortRowsAVX2(rows []byte, stride int, network []comparator)
TEXT ·sortRowsAVX2(SB), NOSPLIT, $0-56
	MOVQ rows_base+0(FP), R8
	MOVQ stride+24(FP), DX
	MOVQ network_base+32(FP), BX
	MOVQ network_len+40(FP), CX

comparator:
	MOVBQZX comparator_low(BX), DI
	MOVBQZX comparator_high(BX), SI
	IMULQ   DX, DI
	IMULQ   DX, SI
	ADDQ    R8, DI
	ADDQ    R8, SI
	XORQ    AX, AX

loop:
	VMOVDQU (DI)(AX*1), Y0
	VMOVDQU (SI)(AX*1), Y1
	VPMINUB Y0, Y1, Y2
	VPMAXUB Y0, Y1, Y3
	VMOVDQU Y2, (DI)(AX*1)
	VMOVDQU Y3, (SI)(AX*1)
	ADDQ    $32, AX
	CMPQ    AX, DX
	JLT     loop

	ADDQ $comparator__size, BX
	DECQ CX
	JNZ  comparator
	VZEROUPPER
	RET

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
// Like momentsAVX2, it needs a multiple of 32 items.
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

// LIGHT_FOUR leaves the labels of four totals in the 32-bit lanes of a register, which it takes by both of its names.
// A total is below 2^52, so it can be written into the mantissa of that power, which is in Y6.
#define LIGHT_FOUR(offset, x, y) \
	VPOR        offset(SI)(AX*8), Y6, y \
	VSUBPD      Y6, y, y                \
	VFMADD213PD Y5, Y4, y               \
	VCVTTPD2DQY y, x

#define LIGHT_EIGHT(first, second, to) \
	LIGHT_FOUR(first, X0, Y0)  \
	LIGHT_FOUR(second, X1, Y1) \
	VPACKUSDW X1, X0, X0       \
	VMOVDQU   X0, to(DI)(AX*2)

// func divideLightAVX2(labels []byte, totals []uint64, reciprocal, rounding float64)
TEXT ·divideLightAVX2(SB), NOSPLIT, $0-64
	MOVQ         labels_base+0(FP), DI
	MOVQ         totals_base+24(FP), SI
	MOVQ         totals_len+32(FP), CX
	VBROADCASTSD reciprocal+48(FP), Y4
	VBROADCASTSD rounding+56(FP), Y5
	BROADCAST_QUAD($0x4330000000000000, X6, Y6)
	SUBQ         $32, CX
	XORQ         AX, AX

loop:
	LIGHT_EIGHT(0, 32, 0)
	LIGHT_EIGHT(64, 96, 16)
	LIGHT_EIGHT(128, 160, 32)
	LIGHT_EIGHT(192, 224, 48)
	NEXT_TURN

// The next two kernels add up all their terms for 32 items in Y8 to Y15, and only then touch the totals.
// R8 and R9 are the terms and their number, BX is the current term, R10 counts those that remain, and DX has the tables.

#define FIRST_TERM \
	MOVQ  R8, BX        \
	MOVQ  R9, R10       \
	VPXOR Y8, Y8, Y8    \
	VPXOR Y9, Y9, Y9    \
	VPXOR Y10, Y10, Y10 \
	VPXOR Y11, Y11, Y11 \
	VPXOR Y12, Y12, Y12 \
	VPXOR Y13, Y13, Y13 \
	VPXOR Y14, Y14, Y14 \
	VPXOR Y15, Y15, Y15

// STEP merges into a register what the indices in Y4 find among 16 entries. An index has its top bit set, and so finds 0,
// until the step that holds its entry. From there on the entries cancel each other, and leave the byte that is wanted.
#define STEP(offset, into) \
	VMOVDQU offset(DX), Y5 \
	VPSHUFB Y4, Y5, Y5     \
	VPXOR   Y5, into, into

#define NEXT_INDICES \
	VPSUBB   narrowTables_sixteen(DX), Y6, Y6 \
	VPADDUSB Y6, Y0, Y4

// WEIGH adds one word of each 64-bit lane of a register, times the weight in Y2, to some sums.
#define WEIGH(word, from, sums) \
	VPSHUFB  (narrowTables_words+32*word)(DX), from, Y3 \
	VPMULUDQ Y2, Y3, Y3                                 \
	VPADDQ   Y3, sums, sums

// ADD_TERM adds the probabilities of the signed values in Y0, times the term's weight, and goes on to the next term.
// As in accumulateAVX2, Y1 marks the values above 0, and Y2 and Y3 gather the low and the high bytes.
#define ADD_TERM \
	VPXOR        Y2, Y2, Y2                     \
	VPXOR        Y3, Y3, Y3                     \
	VPCMPGTB     Y2, Y0, Y1                     \
	VPABSB       Y0, Y0                         \
	VMOVDQU      narrowTables_firstStep(DX), Y6 \
	VPADDUSB     Y6, Y0, Y4                     \
	STEP((narrowTables_low), Y2)                \
	STEP((narrowTables_high), Y3)               \
	NEXT_INDICES                                \
	STEP((narrowTables_low+32), Y2)             \
	STEP((narrowTables_high+32), Y3)            \
	NEXT_INDICES                                \
	STEP((narrowTables_low+64), Y2)             \
	STEP((narrowTables_high+64), Y3)            \
	NEXT_INDICES                                \
	STEP((narrowTables_low+96), Y2)             \
	NEXT_INDICES                                \
	STEP((narrowTables_low+128), Y2)            \
	NEXT_INDICES                                \
	STEP((narrowTables_low+160), Y2)            \
	VPXOR        Y1, Y2, Y2                     \
	VPXOR        Y1, Y3, Y3                     \
	VPUNPCKLBW   Y3, Y2, Y0                     \
	VPUNPCKHBW   Y3, Y2, Y1                     \
	VPBROADCASTQ term_weight(BX), Y2            \
	WEIGH(0, Y0, Y8)                            \
	WEIGH(1, Y0, Y9)                            \
	WEIGH(2, Y0, Y10)                           \
	WEIGH(3, Y0, Y11)                           \
	WEIGH(0, Y1, Y12)                           \
	WEIGH(1, Y1, Y13)                           \
	WEIGH(2, Y1, Y14)                           \
	WEIGH(3, Y1, Y15)                           \
	ADDQ         $term__size, BX                \
	DECQ         R10                            \
	JNZ          term

// TRANSPOSE swaps the registers and the lanes of sixteen sums.
#define TRANSPOSE(a, b, c, d) \
	VPUNPCKLQDQ b, a, Y0         \
	VPUNPCKHQDQ b, a, Y1         \
	VPUNPCKLQDQ d, c, Y2         \
	VPUNPCKHQDQ d, c, Y3         \
	VPERM2I128  $0x20, Y2, Y0, a \
	VPERM2I128  $0x20, Y3, Y1, b \
	VPERM2I128  $0x31, Y2, Y0, c \
	VPERM2I128  $0x31, Y3, Y1, d

// EACH_FOUR gives each register of transposed sums to a macro, with the offset of its totals.
#define EACH_FOUR(do) \
	do(Y8, 0)    \
	do(Y9, 32)   \
	do(Y12, 64)  \
	do(Y13, 96)  \
	do(Y10, 128) \
	do(Y11, 160) \
	do(Y14, 192) \
	do(Y15, 224)

#define STORE_SUMS(sums, offset) VMOVDQU sums, offset(DI)(AX*8)
#define ADD_SUMS(sums, offset) VPADDQ offset(DI)(AX*8), sums, sums

#define SUBTRACT_SUMS(sums, offset) \
	VMOVDQU offset(DI)(AX*8), Y0 \
	VPSUBQ  sums, Y0, sums

// func addUploadsAVX2(totals []uint64, terms *term, count int, how mixing, tables *narrowTables)
//
// No value may exceed its lane of Y7. That is -128, whose probability is 0, for the items that the last turn covers again.
TEXT ·addUploadsAVX2(SB), NOSPLIT, $0-56
	MOVQ totals_base+0(FP), DI
	MOVQ totals_len+8(FP), CX
	MOVQ terms+24(FP), R8
	MOVQ count+32(FP), R9
	MOVQ how+40(FP), R11
	MOVQ tables+48(FP), DX
	SUBQ $32, CX
	XORQ AX, AX
	XORQ R12, R12 // how many items are done

loop:
	CMPQ    R11, $const_overwrite
	CMOVQEQ AX, R12 // overwriting twice does no harm
	MOVQ    AX, SI
	SUBQ    R12, SI
	VMOVDQU (narrowTables_lastOnes+32)(DX)(SI*1), Y7
	VPXOR   narrowTables_bias(DX), Y7, Y7
	ADDQ    $32, R12
	FIRST_TERM

term:
	MOVQ    term_values(BX), SI
	VMOVDQU (SI)(AX*1), Y0
	CMPL    term_scale(BX), $16 // the scale and the offset of the identity
	JEQ     calibrated

	// The multiplication is that of addUploadsIFMA.
	VPBROADCASTW term_scale(BX), Y2
	VPBROADCASTW term_offset(BX), Y3
	VPSLLW       $3, Y2, Y2
	VPXOR        Y4, Y4, Y4
	VPUNPCKHBW   Y0, Y4, Y1
	VPUNPCKLBW   Y0, Y4, Y0
	VPMULHRSW    Y2, Y0, Y0
	VPMULHRSW    Y2, Y1, Y1
	VPADDW       Y3, Y0, Y0
	VPADDW       Y3, Y1, Y1
	VPACKSSWB    Y1, Y0, Y0

calibrated:
	VPMINSB Y7, Y0, Y0
	ADD_TERM
	TRANSPOSE(Y8, Y9, Y10, Y11)
	TRANSPOSE(Y12, Y13, Y14, Y15)
	CMPQ    R11, $const_overwrite
	JEQ     store
	CMPQ    R11, $const_subtract
	JEQ     subtract
	EACH_FOUR(ADD_SUMS)
	JMP     store

subtract:
	EACH_FOUR(SUBTRACT_SUMS)

store:
	EACH_FOUR(STORE_SUMS)
	NEXT_TURN

// func addVotesAVX2(totals []uint64, terms *term, count int, lower, upper *byte, tables *narrowTables)
//
// The band's floor is in Y7, and its ceiling on the stack.
TEXT ·addVotesAVX2(SB), NOSPLIT, $32-64
	MOVQ totals_base+0(FP), DI
	MOVQ totals_len+8(FP), CX
	MOVQ terms+24(FP), R8
	MOVQ count+32(FP), R9
	MOVQ lower+40(FP), R11
	MOVQ upper+48(FP), R12
	MOVQ tables+56(FP), DX
	SUBQ $32, CX
	XORQ AX, AX

loop:
	VMOVDQU  (R11)(AX*1), Y7
	VMOVDQU  (R12)(AX*1), Y0
	VPSUBUSB narrowTables_width(DX), Y7, Y7
	VPADDUSB narrowTables_width(DX), Y0, Y0
	VMOVDQU  Y0, (SP)
	FIRST_TERM

term:
	MOVQ    term_values(BX), SI
	VPMAXUB (SI)(AX*1), Y7, Y0
	VPMINUB (SP), Y0, Y0
	VPXOR   narrowTables_bias(DX), Y0, Y0
	ADD_TERM
	TRANSPOSE(Y8, Y9, Y10, Y11)
	TRANSPOSE(Y12, Y13, Y14, Y15)
	EACH_FOUR(STORE_SUMS)
	NEXT_TURN

// The kernels for keys take eight items at a time, whose own keys are in Y0. BX goes up their columns from the bound,
// which is at DI, towards the first row, which ends at R8. It stops at the first row that none of the eight changes.

#define FIRST_COLUMNS \
	VMOVQ        AX, X7          \
	VPBROADCASTD X7, Y7          \
	LEAQ         (DI)(CX*4), R8  \
	SUBQ         CX, BX          \
	LEAQ         (DI)(BX*4), DI  \
	MOVQ         CX, DX          \
	SHLQ         $2, DX

#define OWN_KEYS \
	VPMOVZXBD (SI), Y0                     \
	VPSLLD    $const_keyValueShift, Y0, Y0 \
	VPXOR     Y7, Y0, Y0                   \
	MOVQ      DI, BX                       \
	VMOVDQU   (BX), Y1

#define NEXT_COLUMNS \
	ADDQ $8, SI  \
	ADDQ $32, DI \
	SUBQ $8, CX  \
	JGT  loop    \
	VZEROUPPER   \
	RET

// func insertKeysAVX2(keys []uint32, values []byte, key uint32)
TEXT ·insertKeysAVX2(SB), NOSPLIT, $0-52
	MOVQ keys_base+0(FP), DI
	MOVQ keys_len+8(FP), BX
	MOVQ values_base+24(FP), SI
	MOVQ values_len+32(FP), CX
	MOVL key+48(FP), AX
	FIRST_COLUMNS
	CMPQ DI, R8
	JEQ  twoRows

loop:
	OWN_KEYS

row:
	VPMINUD   Y0, Y1, Y2
	VPCMPEQD  Y2, Y1, Y3
	VPMOVMSKB Y3, AX
	INCL      AX
	JZ        next
	CMPQ      BX, R8
	JCS       first
	SUBQ      DX, BX
	VMOVDQU   (BX), Y1
	VPMAXUD   Y1, Y2, Y2
	VMOVDQU   Y2, (BX)(DX*1)
	JMP       row

first:
	VMOVDQU Y2, (BX)

next:
	NEXT_COLUMNS

	// With so few rows, a branch that cannot be predicted would cost more than it saves.
twoRows:
	OWN_KEYS
	SUBQ    DX, BX
	VPMAXUD (BX), Y0, Y2
	VPMINUD (BX), Y0, Y0
	VPMINUD Y1, Y2, Y2
	VMOVDQU Y0, (BX)
	VMOVDQU Y2, (DI)
	ADDQ    $8, SI
	ADDQ    $32, DI
	SUBQ    $8, CX
	JGT     twoRows
	VZEROUPPER
	RET

// func removeKeysAVX2(keys []uint32, values []byte, key uint32)
TEXT ·removeKeysAVX2(SB), NOSPLIT, $0-52
	MOVQ keys_base+0(FP), DI
	MOVQ keys_len+8(FP), BX
	MOVQ values_base+24(FP), SI
	MOVQ values_len+32(FP), CX
	MOVL key+48(FP), AX
	FIRST_COLUMNS

loop:
	OWN_KEYS

row:
	SUBQ      DX, BX
	VMOVDQU   (BX), Y2
	VPMAXUD   Y0, Y2, Y3
	VPCMPEQD  Y2, Y3, Y3     // the keys that are not below the one that leaves
	VPTEST    Y3, Y3
	JZ        next
	VPBLENDVB Y3, Y1, Y2, Y3
	VMOVDQU   Y3, (BX)
	VMOVDQA   Y2, Y1
	CMPQ      BX, R8
	JCC       row

next:
	NEXT_COLUMNS
