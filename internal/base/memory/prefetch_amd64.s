#include "textflag.h"

// func prefetch(at unsafe.Pointer, bytes int)
TEXT ·prefetch(SB), NOSPLIT, $0-16
	MOVQ at+0(FP), SI
	MOVQ bytes+8(FP), CX
	PREFETCHT1 -1(SI)(CX*1)

loop:
	PREFETCHT1 (SI)
	ADDQ       $64, SI
	SUBQ       $64, CX
	JGT        loop
	RET
