#include "go_asm.h"
#include "textflag.h"

// ADD_FOUR takes the four distances of an X register, whose totals are so many bytes from DI.
#define ADD_FOUR(distances, offset) \
	VPMOVZXDQ distances, Y2      \
	VPADDQ    offset(DI), Y2, Y3 \
	VMOVDQU   Y3, offset(DI)     \
	VPADDQ    Y2, Y4, Y4         \
	VPMULUDQ  Y2, Y2, Y2         \
	VPADDQ    Y2, Y5, Y5

// func addDistancesAVX2(lanes *distanceLanes, r *ruler, totals []int64, a, b []byte)
TEXT ·addDistancesAVX2(SB), NOSPLIT, $0-88
	MOVQ         r+8(FP), AX
	VPBROADCASTD ruler_gainA(AX), Y8
	VPBROADCASTD ruler_gainB(AX), Y9
	VPBROADCASTD ruler_shift(AX), Y10
	MOVQ         totals_base+16(FP), DI
	MOVQ         totals_len+24(FP), CX
	MOVQ         a_base+40(FP), SI
	MOVQ         b_base+64(FP), DX
	VPXOR        Y4, Y4, Y4             // the sums
	VPXOR        Y5, Y5, Y5             // the squares
	VPXOR        Y6, Y6, Y6             // the farthest
	XORQ         BX, BX

items:
	VPMOVSXBD    (SI)(BX*1), Y0
	VPMOVSXBD    (DX)(BX*1), Y1
	VPMULLD      Y8, Y0, Y0
	VPMULLD      Y9, Y1, Y1
	VPSUBD       Y1, Y0, Y0
	VPSUBD       Y10, Y0, Y0
	VPABSD       Y0, Y0
	VPMAXSD      Y0, Y6, Y6
	VEXTRACTI128 $1, Y0, X1
	ADD_FOUR(X0, 0)
	ADD_FOUR(X1, 32)
	ADDQ         $64, DI
	ADDQ         $8, BX
	CMPQ         BX, CX
	JLT          items

	MOVQ    lanes+0(FP), AX
	VMOVDQU Y4, distanceLanes_sums(AX)
	VMOVDQU Y5, distanceLanes_squares(AX)
	VMOVDQU Y6, distanceLanes_farthest(AX)
	VZEROUPPER
	RET
