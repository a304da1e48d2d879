#include "go_asm.h"
#include "textflag.h"

// These are the kernels for the AVX-512 of Ice Lake, Zen 4 and later. Each takes 64 items in a turn. AX is the index
// of the turn's first item, CX is the number of items that remain, and K7 has a bit for each lane that holds one.

// LANES sets K7. It uses SI.
#define LANES \
	MOVQ  $-1, SI    \
	CMPQ  CX, $64    \
	JGE   2(PC)      \
	BZHIQ CX, SI, SI \
	KMOVQ SI, K7

#define NEXT_TURN \
	ADDQ $64, AX \
	SUBQ $64, CX \
	JGT  loop

#define BROADCAST_BYTE(value, z) \
	MOVQ         value, AX \
	VPBROADCASTB AX, z

// The kernels that add keep the sums of all their terms in Z8 to Z15, and only then touch the totals.
// R8 and R9 are the terms and their number, BX is the current term, and R10 counts those that remain.

#define LOAD_TABLES \
	VMOVDQU64 wideTables_low(DX), Z16       \
	VMOVDQU64 (wideTables_low+64)(DX), Z17  \
	VMOVDQU64 wideTables_high(DX), Z18      \
	VMOVDQU64 (wideTables_high+64)(DX), Z19 \
	VMOVDQU64 wideTables_spread(DX), Z20    \
	VMOVDQU64 wideTables_second(DX), Z21    \
	VMOVDQU64 wideTables_third(DX), Z22     \
	VPXORQ    Z23, Z23, Z23                 \
	BROADCAST_BYTE($127, Z24)               \
	BROADCAST_BYTE($255, Z25)               \
	VPSRLQ    $48, Z25, Z26

// EACH_EIGHT gives each register of sums to a macro, with the first of its items.
#define EACH_EIGHT(do) \
	do(Z8, 0)   \
	do(Z9, 8)   \
	do(Z10, 16) \
	do(Z11, 24) \
	do(Z12, 32) \
	do(Z13, 40) \
	do(Z14, 48) \
	do(Z15, 56)

#define CLEAR_SUMS(sums, item) VPXORQ sums, sums, sums

#define STORE_SUMS(sums, item) \
	KSHIFTRQ  $item, K7, K1 \
	VMOVDQU64 sums, K1, (8*item)(DI)(AX*8)

// Totals that have been kept are seldom in the processor's cache, which by itself looks no further ahead than its page.
#define ADD_SUMS(sums, item) \
	PREFETCHT0 (4096+8*item)(DI)(AX*8)           \
	KSHIFTRQ  $item, K7, K1                      \
	VPADDQ    (8*item)(DI)(AX*8), sums, K1, sums \
	VMOVDQU64 sums, K1, (8*item)(DI)(AX*8)

#define NEGATE_SUMS(sums, item) VPSUBQ sums, Z23, sums

// WEIGH adds the four words of each 64-bit lane of a register, times the weight in Z4, to four registers of sums.
#define WEIGH(words, a, b, c, d) \
	VPANDQ      Z26, words, Z2 \
	VPMADD52LUQ Z4, Z2, a      \
	VPSHUFB     Z21, words, Z2 \
	VPMADD52LUQ Z4, Z2, b      \
	VPSHUFB     Z22, words, Z2 \
	VPMADD52LUQ Z4, Z2, c      \
	VPSRLQ      $48, words, Z2 \
	VPMADD52LUQ Z4, Z2, d

// ADD_TERM adds the probabilities of the signed values in Z0, times the term's weight, and goes on to the next term.
// Z2 and Z3 get their low and high bytes. The probability of +i is 65535 less that of -i, and that of -128 is that of -127.
#define ADD_TERM \
	VPERMB       Z0, Z20, Z0         \
	VPCMPGTB     Z23, Z0, K1         \
	VPABSB       Z0, Z0              \
	VPMINUB      Z24, Z0, Z2         \
	VMOVDQA64    Z2, Z3              \
	VPERMI2B     Z17, Z16, Z2        \
	VPERMI2B     Z19, Z18, Z3        \
	VPSUBB       Z2, Z25, K1, Z2     \
	VPSUBB       Z3, Z25, K1, Z3     \
	VPUNPCKLBW   Z3, Z2, Z0          \
	VPUNPCKHBW   Z3, Z2, Z1          \
	VPBROADCASTQ term_weight(BX), Z4 \
	WEIGH(Z0, Z8, Z9, Z10, Z11)      \
	WEIGH(Z1, Z12, Z13, Z14, Z15)    \
	ADDQ         $term__size, BX     \
	DECQ         R10                 \
	JNZ          term

// func addUploadsIFMA(totals []uint64, terms *term, count int, how mixing, tables *wideTables)
TEXT ·addUploadsIFMA(SB), NOSPLIT, $0-56
	MOVQ totals_base+0(FP), DI
	MOVQ totals_len+8(FP), CX
	MOVQ terms+24(FP), R8
	MOVQ count+32(FP), R9
	MOVQ how+40(FP), R11
	MOVQ tables+48(FP), DX
	LOAD_TABLES
	XORQ AX, AX

loop:
	LANES
	EACH_EIGHT(CLEAR_SUMS)
	MOVQ R8, BX
	MOVQ R9, R10

term:
	MOVQ       term_values(BX), SI
	VMOVDQU8.Z (SI)(AX*1), K7, Z0
	PREFETCHT0 192(SI)(AX*1)
	CMPL       term_scale(BX), $16 // the scale and the offset of the identity
	JEQ        calibrated

	// VPMULHRSW gives (a*b + 2^14) >> 15. With a = 256*z and b = 8*scale, that is (scale*z + 8) >> 4.
	VPBROADCASTW term_scale(BX), Z2
	VPBROADCASTW term_offset(BX), Z3
	VPSLLW       $3, Z2, Z2
	VPUNPCKHBW   Z0, Z23, Z1
	VPUNPCKLBW   Z0, Z23, Z0
	VPMULHRSW    Z2, Z0, Z0
	VPMULHRSW    Z2, Z1, Z1
	VPADDW       Z3, Z0, Z0
	VPADDW       Z3, Z1, Z1
	VPACKSSWB    Z1, Z0, Z0

calibrated:
	ADD_TERM
	CMPQ R11, $const_overwrite
	JEQ  overwrite
	CMPQ R11, $const_add
	JEQ  add
	EACH_EIGHT(NEGATE_SUMS)

add:
	EACH_EIGHT(ADD_SUMS)
	JMP next

overwrite:
	EACH_EIGHT(STORE_SUMS)

next:
	NEXT_TURN
	VZEROUPPER
	RET

// func addVotesIFMA(totals []uint64, terms *term, count int, lower, upper *byte, tables *wideTables)
TEXT ·addVotesIFMA(SB), NOSPLIT, $0-64
	MOVQ totals_base+0(FP), DI
	MOVQ totals_len+8(FP), CX
	MOVQ terms+24(FP), R8
	MOVQ count+32(FP), R9
	MOVQ lower+40(FP), R11
	MOVQ upper+48(FP), R12
	MOVQ tables+56(FP), DX
	LOAD_TABLES
	BROADCAST_BYTE($const_band, Z27)
	BROADCAST_BYTE($128, Z28)
	XORQ AX, AX

loop:
	LANES
	EACH_EIGHT(CLEAR_SUMS)
	MOVQ       R8, BX
	MOVQ       R9, R10
	VMOVDQU8.Z (R11)(AX*1), K7, Z6
	VMOVDQU8.Z (R12)(AX*1), K7, Z7
	VPSUBUSB   Z27, Z6, Z6
	VPADDUSB   Z27, Z7, Z7

term:
	MOVQ      term_values(BX), SI
	VPMAXUB.Z (SI)(AX*1), Z6, K7, Z0
	VPMINUB   Z7, Z0, Z0
	VPXORQ    Z28, Z0, Z0
	ADD_TERM
	EACH_EIGHT(STORE_SUMS)
	NEXT_TURN
	VZEROUPPER
	RET

// ADD_LANES leaves the sum of a register's sixteen 32-bit lanes in AX. It takes the register by all three of its names.
#define ADD_LANES(x, y, z) \
	VEXTRACTI64X4 $1, z, Y0 \
	VPADDD        Y0, y, y  \
	VEXTRACTI128  $1, y, X0 \
	VPADDD        X0, x, x  \
	VPSRLDQ       $8, x, X0 \
	VPADDD        X0, x, x  \
	VPSRLDQ       $4, x, X0 \
	VPADDD        X0, x, x  \
	VMOVQ         x, AX     \
	MOVLQSX       AX, AX

// func momentsVNNI(values, lower, upper []byte) (sum, products int64)
//
// VPDPBUSD multiplies unsigned bytes by signed ones, so the medians lose their bias.
TEXT ·momentsVNNI(SB), NOSPLIT, $0-88
	MOVQ   values_base+0(FP), DI
	MOVQ   values_len+8(FP), CX
	MOVQ   lower_base+24(FP), R8
	MOVQ   upper_base+48(FP), R9
	BROADCAST_BYTE($128, Z7)
	BROADCAST_BYTE($1, Z8)
	VPXORQ Z4, Z4, Z4
	VPXORQ Z5, Z5, Z5
	VPXORQ Z6, Z6, Z6
	XORQ   AX, AX

loop:
	LANES
	VMOVDQU8.Z (DI)(AX*1), K7, Z0
	VPADDB.Z   (R8)(AX*1), Z7, K7, Z1
	VPADDB.Z   (R9)(AX*1), Z7, K7, Z2
	VPDPBUSD   Z8, Z0, Z4
	VPDPBUSD   Z1, Z0, Z5
	VPDPBUSD   Z2, Z0, Z6
	NEXT_TURN
	VPADDD     Z6, Z5, Z5
	ADD_LANES(X4, Y4, Z4)
	MOVQ       AX, sum+72(FP)
	ADD_LANES(X5, Y5, Z5)
	MOVQ       AX, products+80(FP)
	VZEROUPPER
	RET

// IN_BUCKET replaces the index of each label's bucket with its distance. Z0 has the labels' low bytes.
#define IN_BUCKET(index, first0, first1, last0, last1) \
	VMOVDQA64 index, Z5             \
	VPERMI2B  first1, first0, index \
	VPERMI2B  last1, last0, Z5      \
	VPCMPUB   $6, Z5, Z0, K2        \
	VPADDB    Z8, index, K2, index

// func compactVBMI(dst, labels []byte, tables *buckets)
TEXT ·compactVBMI(SB), NOSPLIT, $0-56
	MOVQ      dst_base+0(FP), DI
	MOVQ      dst_len+8(FP), CX
	MOVQ      labels_base+24(FP), R8
	MOVQ      tables+48(FP), DX
	VMOVDQU64 buckets_coarseFirst(DX), Z16
	VMOVDQU64 (buckets_coarseFirst+64)(DX), Z17
	VMOVDQU64 buckets_coarseLast(DX), Z18
	VMOVDQU64 (buckets_coarseLast+64)(DX), Z19
	VMOVDQU64 buckets_fineFirst(DX), Z20
	VMOVDQU64 (buckets_fineFirst+64)(DX), Z21
	VMOVDQU64 buckets_fineLast(DX), Z22
	VMOVDQU64 (buckets_fineLast+64)(DX), Z23
	VMOVDQU64 buckets_lowest(DX), Z24
	VMOVDQU64 (buckets_lowest+64)(DX), Z25
	VMOVDQU64 (buckets_lowest+128)(DX), Z26
	VMOVDQU64 (buckets_lowest+192)(DX), Z27
	VMOVDQU64 buckets_lowBytes(DX), Z6
	BROADCAST_BYTE($255, Z8)
	BROADCAST_BYTE($7, Z9)
	BROADCAST_BYTE($16, Z10)
	BROADCAST_BYTE($128, Z11)
	VPSUBB    Z8, Z6, Z7 // picks the high bytes
	XORQ      AX, AX

loop:
	LANES
	KSHIFTRQ    $32, K7, K6
	VMOVDQU16.Z (R8)(AX*2), K7, Z0
	VMOVDQU16.Z 64(R8)(AX*2), K6, Z2
	VMOVDQA64   Z0, Z1
	VPERMT2B    Z2, Z6, Z0
	VPERMT2B    Z2, Z7, Z1
	VPMOVB2M    Z1, K1 // the labels above the middle
	VPSUBB      Z0, Z8, K1, Z0
	VPSUBB      Z1, Z8, K1, Z1

	VPSLLW     $3, Z1, Z2
	VPSRLW     $5, Z0, Z3
	VPTERNLOGQ $0xd8, Z9, Z3, Z2 // the low three bits of Z3, and the others of Z2
	VPCMPUB    $1, Z10, Z1, K3   // below 4096
	VPTESTNMB  Z1, Z1, K4        // below 256
	IN_BUCKET(Z1, Z16, Z17, Z18, Z19)
	IN_BUCKET(Z2, Z20, Z21, Z22, Z23)
	VPMOVB2M   Z0, K2
	VMOVDQA64  Z0, Z3
	VPERMI2B   Z25, Z24, Z0
	VPERMI2B   Z27, Z26, Z3
	VMOVDQU8   Z3, K2, Z0
	VMOVDQU8   Z2, K3, Z1
	VMOVDQU8   Z0, K4, Z1

	VPSUBB   Z1, Z11, Z0
	VPADDB   Z1, Z11, K1, Z0
	VMOVDQU8 Z0, K7, (DI)(AX*1)
	NEXT_TURN
	VZEROUPPER
	RET
