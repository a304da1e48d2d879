#include "go_asm.h"
#include "textflag.h"

// TERM adds a factor times the even values of a row to Y0, and times its odd values to Y1.
#define TERM(from, factor) \
	VMOVDQU (from)(AX*1), Y2 \
	VPSRAW  $8, Y2, Y3       \
	VPSLLW  $8, Y2, Y2       \
	VPSRAW  $8, Y2, Y2       \
	VPMULLW factor, Y2, Y2   \
	VPMULLW factor, Y3, Y3   \
	VPADDW  Y2, Y0, Y0       \
	VPADDW  Y3, Y1, Y1

// func addPredictionAVX2(row, values []byte, p *prediction, mask uint16)
TEXT ·addPredictionAVX2(SB), NOSPLIT, $0-58
	MOVQ         row_base+0(FP), DI
	MOVQ         row_len+8(FP), CX
	MOVQ         values_base+24(FP), SI
	MOVQ         p+48(FP), DX
	MOVQ         prediction_from(DX), R8
	MOVQ         (prediction_from+8)(DX), R9
	MOVQ         (prediction_from+16)(DX), R10
	ADDQ         SI, R8
	ADDQ         SI, R9
	ADDQ         SI, R10
	VPBROADCASTW prediction_factors(DX), Y8
	VPBROADCASTW (prediction_factors+2)(DX), Y9
	VPBROADCASTW (prediction_factors+4)(DX), Y10
	MOVWQZX      mask+56(FP), AX
	VMOVQ        AX, X11
	VPBROADCASTW X11, Y11     // for the even values
	VPSLLW       $8, Y11, Y12 // for the odd ones
	XORQ         AX, AX

values:
	VPXOR   Y0, Y0, Y0
	VPXOR   Y1, Y1, Y1
	TERM(R8, Y8)
	TERM(R9, Y9)
	TERM(R10, Y10)
	VPSRLW  $const_factorBits, Y0, Y0
	VPSLLW  $(8-const_factorBits), Y1, Y1
	VPAND   Y11, Y0, Y0
	VPAND   Y12, Y1, Y1
	VPOR    Y1, Y0, Y0
	VPADDB  (DI)(AX*1), Y0, Y0
	VMOVDQU Y0, (DI)(AX*1)
	ADDQ    $32, AX
	CMPQ    AX, CX
	JLT     values
	VZEROUPPER
	RET
