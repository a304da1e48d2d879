#include "textflag.h"

// func updateShort(state uint32, b []byte) uint32
TEXT ·updateShort(SB), NOSPLIT, $0-36
	MOVL state+0(FP), AX
	MOVQ b_base+8(FP), SI
	MOVQ b_len+16(FP), CX
	JMP  next

eight:
	CRC32Q (SI), AX
	ADDQ   $8, SI

next:
	SUBQ   $8, CX
	JGE    eight
	TESTQ  $4, CX
	JEQ    two
	CRC32L (SI), AX
	ADDQ   $4, SI

two:
	TESTQ  $2, CX
	JEQ    one
	CRC32W (SI), AX
	ADDQ   $2, SI

one:
	TESTQ  $1, CX
	JEQ    done
	CRC32B (SI), AX

done:
	MOVL AX, ret+32(FP)
	RET

// func borrowed(b []byte) *byte
TEXT ·borrowed(SB), NOSPLIT, $0-32
	MOVQ b_base+0(FP), AX
	MOVQ AX, ret+24(FP)
	RET
