#include "go_asm.h"
#include "textflag.h"

// Each function here is a loop with the number of items that remain in CX. K7 has a bit for each lane that holds
// an item, and masks every load and store, so the last turn touches nothing beyond the end of a slice.

// FIRST_LANES starts a loop with all lanes in use.
#define FIRST_LANES KXNORQ K7, K7, K7

// LANES narrows K7 if fewer than width items remain. It uses AX.
#define LANES(width) \
	CMPQ  CX, $width \
	JGE   4(PC)      \
	MOVQ  $-1, AX    \
	BZHIQ CX, AX, AX \
	KMOVQ AX, K7

// LOAD_TABLE puts the 256 words at DX in Z16 to Z23.
#define LOAD_TABLE \
	VMOVDQU64 0(DX), Z16   \
	VMOVDQU64 64(DX), Z17  \
	VMOVDQU64 128(DX), Z18 \
	VMOVDQU64 192(DX), Z19 \
	VMOVDQU64 256(DX), Z20 \
	VMOVDQU64 320(DX), Z21 \
	VMOVDQU64 384(DX), Z22 \
	VMOVDQU64 448(DX), Z23

// LOOK_UP replaces the 32 bytes in Y0 with their 32 words of the table, in Z0. A byte's low six bits pick a word from each
// quarter of the table, and its top two bits (K1 and K2) say which quarter counts.
#define LOOK_UP \
	VPMOVB2M  Y0, K1       \
	VPADDB    Y0, Y0, Y1   \
	VPMOVB2M  Y1, K2       \
	VPMOVZXBW Y0, Z0       \
	VMOVDQA64 Z0, Z1       \
	VMOVDQA64 Z0, Z2       \
	VMOVDQA64 Z0, Z3       \
	VPERMI2W  Z17, Z16, Z0 \
	VPERMI2W  Z19, Z18, Z1 \
	VPERMI2W  Z21, Z20, Z2 \
	VPERMI2W  Z23, Z22, Z3 \
	VMOVDQU16 Z1, K2, Z0   \
	VMOVDQU16 Z3, K2, Z2   \
	VMOVDQU16 Z2, K1, Z0

// func calibrateAVX512(dst, values []byte, scale, biasedOffset int64)
TEXT ·calibrateAVX512(SB), NOSPLIT, $0-64
	MOVQ dst_base+0(FP), DI
	MOVQ values_base+24(FP), SI
	MOVQ values_len+32(FP), CX

	// VPMULHRSW gives (a*b + 2^14) >> 15. With a = 4*z and b = 512*scale, which both fit a word, that is (scale*z + 8) >> 4.
	MOVQ         scale+48(FP), AX
	SHLQ         $9, AX
	VPBROADCASTW AX, Z4
	MOVQ         biasedOffset+56(FP), AX
	VPBROADCASTW AX, Z5
	VPXORQ       Z6, Z6, Z6
	FIRST_LANES

loop:
	LANES(32)
	VMOVDQU8.Z (SI), K7, Y0
	VPMOVSXBW  Y0, Z0
	VPSLLW     $2, Z0, Z0
	VPMULHRSW  Z4, Z0, Z0
	VPADDW     Z5, Z0, Z0
	VPMAXSW    Z6, Z0, Z0
	VPMOVUSWB  Z0, Y0
	VMOVDQU8   Y0, K7, (DI)
	ADDQ       $32, SI
	ADDQ       $32, DI
	SUBQ       $32, CX
	JG         loop
	VZEROUPPER
	RET

// ADD8 adds the eight probabilities in x, times the weight in Z24, to the totals at the given offset.
#define ADD8(x, z, lanes, offset) \
	VPMOVZXWQ x, z                     \
	VPMULLQ   Z24, z, z                \
	VPADDQ    offset(DI), z, lanes, z  \
	VMOVDQU64 z, lanes, offset(DI)

// func accumulateAVX512(totals []uint64, values []byte, weight uint64, table *[256]uint16)
TEXT ·accumulateAVX512(SB), NOSPLIT, $0-64
	MOVQ         totals_base+0(FP), DI
	MOVQ         values_base+24(FP), SI
	MOVQ         values_len+32(FP), CX
	MOVQ         weight+48(FP), AX
	VPBROADCASTQ AX, Z24
	MOVQ         table+56(FP), DX
	LOAD_TABLE
	FIRST_LANES

loop:
	LANES(32)
	VMOVDQU8.Z    (SI), K7, Y0
	LOOK_UP
	VEXTRACTI32X4 $1, Z0, X1
	VEXTRACTI32X4 $2, Z0, X2
	VEXTRACTI32X4 $3, Z0, X3
	KSHIFTRD      $8, K7, K4
	KSHIFTRD      $16, K7, K5
	KSHIFTRD      $24, K7, K6
	ADD8(X0, Z0, K7, 0)
	ADD8(X1, Z1, K4, 64)
	ADD8(X2, Z2, K5, 128)
	ADD8(X3, Z3, K6, 192)
	ADDQ          $32, SI
	ADDQ          $256, DI
	SUBQ          $32, CX
	JG            loop
	VZEROUPPER
	RET

// func divideAVX512(labels []byte, totals []uint64, weight uint64, reciprocal float64)
//
// The quotient is below 2^16, and floating point gets it to within 2^-35. Rounded to the nearest integer, it is therefore
// the right label or one too many. The sign of the exact remainder says which.
TEXT ·divideAVX512(SB), NOSPLIT, $0-64
	MOVQ         labels_base+0(FP), DI
	MOVQ         totals_base+24(FP), SI
	MOVQ         totals_len+32(FP), CX
	MOVQ         weight+48(FP), AX
	VPBROADCASTQ AX, Z4
	VPSRLQ       $1, Z4, Z5
	VBROADCASTSD reciprocal+56(FP), Z6
	FIRST_LANES

loop:
	LANES(8)
	VPADDQ.Z   (SI), Z5, K7, Z0 // the numerator
	VCVTUQQ2PD Z0, Z1
	VMULPD     Z6, Z1, Z1
	VCVTPD2QQ  Z1, Z1           // the estimate
	VPMULLQ    Z4, Z1, Z2
	VPSUBQ     Z2, Z0, Z0       // the remainder
	VPSRAQ     $63, Z0, Z0
	VPADDQ     Z0, Z1, Z1
	VPMOVQW    Z1, X1
	VMOVDQU16  X1, K7, (DI)
	ADDQ       $64, SI
	ADDQ       $16, DI
	SUBQ       $8, CX
	JG         loop
	VZEROUPPER
	RET

// Each step of a search waits for the one before, so compactAVX512 makes four side by side.
// EACH_SEARCH gives a macro the labels, the nodes, the nodes' entries and a mask of each, and the first of its items.
#define EACH_SEARCH(do) \
	do(Z0, Z4, Z8, K1, 0)   \
	do(Z1, Z5, Z9, K2, 32)  \
	do(Z2, Z6, Z10, K3, 64) \
	do(Z3, Z7, Z11, K4, 96)

// OWN_LANES gives a mask a bit for each of 32 items that exists. It uses AX and BX.
#define OWN_LANES(mask, item) \
	LEAQ    -item(R8), BX \
	XORL    AX, AX        \
	TESTQ   BX, BX        \
	CMOVQLT AX, BX        \
	DECQ    AX            \
	BZHIQ   BX, AX, AX    \
	KMOVD   AX, mask

#define BEGIN_SEARCH(labels, nodes, entries, mask, item) \
	OWN_LANES(mask, item)                  \
	VMOVDQU16.Z (2*item)(SI), mask, labels \
	VMOVDQA64   Z24, nodes

// DESCEND moves each node to one of its children, by comparing the label with the node's entry.
#define DESCEND(labels, nodes, entries, mask) \
	VPCMPUW $5, entries, labels, mask \
	VPADDW  nodes, nodes, nodes       \
	VPADDW  Z24, nodes, mask, nodes

// The first six levels are nodes 1 to 63.
#define UPPER_LEVEL(labels, nodes, entries, mask, item) \
	VMOVDQA64 nodes, entries    \
	VPERMI2W  Z17, Z16, entries \
	DESCEND(labels, nodes, entries, mask)

#define SEVENTH_LEVEL(labels, nodes, entries, mask, item) \
	VMOVDQA64 nodes, entries    \
	VPERMI2W  Z19, Z18, entries \
	DESCEND(labels, nodes, entries, mask)

#define LAST_LEVEL(labels, nodes, entries, mask, item) \
	VMOVDQA64 nodes, entries     \
	VMOVDQA64 nodes, Z12         \
	VPERMI2W  Z21, Z20, entries  \
	VPERMI2W  Z23, Z22, Z12      \
	VPTESTMW  Z25, nodes, mask   \
	VMOVDQU16 Z12, mask, entries \
	DESCEND(labels, nodes, entries, mask)

#define END_SEARCH(labels, nodes, entries, mask, item) \
	OWN_LANES(mask, item)  \
	VPMOVWB  nodes, Y12    \
	VPMINUB  Y26, Y12, Y12 \
	VMOVDQU8 Y12, mask, item(DI)

// func compactAVX512(dst, labels []byte, tree *[256]uint16, highest int64)
TEXT ·compactAVX512(SB), NOSPLIT, $0-64
	MOVQ         dst_base+0(FP), DI
	MOVQ         dst_len+8(FP), CX
	MOVQ         labels_base+24(FP), SI
	MOVQ         tree+48(FP), DX
	LOAD_TABLE
	MOVQ         $1, AX
	VPBROADCASTW AX, Z24
	MOVQ         $64, AX
	VPBROADCASTW AX, Z25
	MOVQ         highest+56(FP), AX
	VPBROADCASTB AX, Y26

loop:
	MOVQ    $128, R8
	CMPQ    CX, R8
	CMOVQLT CX, R8   // the items of this turn
	EACH_SEARCH(BEGIN_SEARCH)
	EACH_SEARCH(UPPER_LEVEL)
	EACH_SEARCH(UPPER_LEVEL)
	EACH_SEARCH(UPPER_LEVEL)
	EACH_SEARCH(UPPER_LEVEL)
	EACH_SEARCH(UPPER_LEVEL)
	EACH_SEARCH(UPPER_LEVEL)
	EACH_SEARCH(SEVENTH_LEVEL)
	EACH_SEARCH(LAST_LEVEL)
	EACH_SEARCH(END_SEARCH)
	ADDQ    $256, SI
	ADDQ    $128, DI
	SUBQ    $128, CX
	JG      loop
	VZEROUPPER
	RET

// func sortRowsAVX512(rows []byte, stride int, network []comparator)
TEXT ·sortRowsAVX512(SB), NOSPLIT, $0-56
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
	VMOVUPS (DI)(AX*1), Z0
	VMOVUPS (SI)(AX*1), Z1
	VPMINUB Z0, Z1, Z2
	VPMAXUB Z0, Z1, Z3
	VMOVUPS Z2, (DI)(AX*1)
	VMOVUPS Z3, (SI)(AX*1)
	ADDQ    $64, AX
	CMPQ    AX, DX
	JLT     loop

	ADDQ $comparator__size, BX
	DECQ CX
	JNZ  comparator
	VZEROUPPER
	RET

// func clampAVX512(dst, values, lower, upper []byte, width int64)
TEXT ·clampAVX512(SB), NOSPLIT, $0-104
	MOVQ         dst_base+0(FP), DI
	MOVQ         values_base+24(FP), SI
	MOVQ         values_len+32(FP), CX
	MOVQ         lower_base+48(FP), R8
	MOVQ         upper_base+72(FP), R9
	MOVQ         width+96(FP), AX
	VPBROADCASTB AX, Z4
	FIRST_LANES

loop:
	LANES(64)
	VMOVDQU8.Z (SI), K7, Z0
	VMOVDQU8.Z (R8), K7, Z1
	VMOVDQU8.Z (R9), K7, Z2
	VPSUBUSB   Z4, Z1, Z1
	VPADDUSB   Z4, Z2, Z2
	VPMAXUB    Z1, Z0, Z0
	VPMINUB    Z2, Z0, Z0
	VMOVDQU8   Z0, K7, (DI)
	ADDQ       $64, SI
	ADDQ       $64, R8
	ADDQ       $64, R9
	ADDQ       $64, DI
	SUBQ       $64, CX
	JG         loop
	VZEROUPPER
	RET

// QUOTIENTS leaves the labels of eight totals in a register.
#define QUOTIENTS(offset, z) \
	VCVTUQQ2PD  offset(SI)(AX*8), z \
	VFMADD213PD Z5, Z4, z           \
	VCVTTPD2QQ  z, z

// func divideLightAVX512(labels []byte, totals []uint64, reciprocal, rounding float64, tables *wideTables)
//
// It needs at least 32 totals. Instead of masks, its last turn covers the last 32, some of them for a second time.
TEXT ·divideLightAVX512(SB), NOSPLIT, $0-72
	MOVQ         labels_base+0(FP), DI
	MOVQ         totals_base+24(FP), SI
	MOVQ         totals_len+32(FP), CX
	VBROADCASTSD reciprocal+48(FP), Z4
	VBROADCASTSD rounding+56(FP), Z5
	MOVQ         tables+64(FP), DX
	VMOVDQU64    wideTables_firstWords(DX), Z6
	SUBQ         $32, CX
	MOVQ         $-32, AX

loop:
	ADDQ     $32, AX
	CMPQ     AX, CX
	CMOVQGT  CX, AX
	QUOTIENTS(0, Z0)
	QUOTIENTS(64, Z1)
	QUOTIENTS(128, Z2)
	QUOTIENTS(192, Z3)
	VPERMT2W Z1, Z6, Z0
	VPERMT2W Z3, Z6, Z2
	VMOVDQU  Y0, (DI)(AX*2)
	VMOVDQU  Y2, 32(DI)(AX*2)
	CMPQ     AX, CX
	JLT      loop
	VZEROUPPER
	RET
