#include "textflag.h"

// func extremesSSE41(ofLanes *[32]byte, values []byte)
TEXT ·extremesSSE41(SB), NOSPLIT, $0-32
	MOVQ  ofLanes+0(FP), DI
	MOVQ  values_base+8(FP), SI
	MOVQ  values_len+16(FP), CX
	MOVOU (SI), X0                // the first values, which the last turn may leave out
	MOVO  X0, X1

turn:
	MOVOU  -16(SI)(CX*1), X2
	PMINSB X2, X0
	PMAXSB X2, X1
	SUBQ   $16, CX
	CMPQ   CX, $16
	JA     turn

	MOVOU X0, (DI)
	MOVOU X1, 16(DI)
	RET
