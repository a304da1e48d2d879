#include "textflag.h"

// func addCostsAVX2(c *costs, bins []bin, scale int, ofZero *uint64)
TEXT ·addCostsAVX2(SB), NOSPLIT, $0-48
	MOVQ    c+0(FP), DI
	MOVQ    bins_base+8(FP), SI
	MOVQ    bins_len+16(FP), CX
	MOVQ    scale+32(FP), DX
	MOVQ    ofZero+40(FP), BX
	VMOVDQU (DI), Y0
	VMOVDQU 32(DI), Y1

bin:
	MOVLQSX      (SI), AX
	IMULQ        DX, AX
	ADDQ         $8, AX
	SARQ         $4, AX               // the scaled value
	VPBROADCASTD 4(SI), Y2            // the cases
	VPMULUDQ     (BX)(AX*8), Y2, Y3
	VPMULUDQ     32(BX)(AX*8), Y2, Y4
	VPADDQ       Y3, Y0, Y0
	VPADDQ       Y4, Y1, Y1
	ADDQ         $8, SI
	DECQ         CX
	JNZ          bin

	VMOVDQU Y0, (DI)
	VMOVDQU Y1, 32(DI)
	VZEROUPPER
	RET
