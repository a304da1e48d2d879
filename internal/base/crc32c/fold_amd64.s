#include "textflag.h"

// FOLD moves a register forward by the distance that the multipliers stand for, and adds the data that lies there.
#define FOLD(multipliers, data, z) \
	VPCLMULQDQ $0x11, multipliers, z, Z4 \
	VPCLMULQDQ $0x00, multipliers, z, z  \
	VPTERNLOGQ $0x96, data, Z4, z

// func fold(b []byte, multipliers *[4]uint64, state uint32) uint32
//
// It needs whole registers, and at least four. It folds them into 64 bytes that have the same checksum.
TEXT ·fold(SB), NOSPLIT, $64-44
	MOVQ            b_base+0(FP), SI
	MOVQ            b_len+8(FP), CX
	MOVQ            multipliers+24(FP), DX
	MOVL            state+32(FP), AX
	VBROADCASTI32X4 (DX), Z6
	VBROADCASTI32X4 16(DX), Z7
	VMOVQ           AX, X0
	VPXORQ          (SI), Z0, Z0
	VMOVDQU64       64(SI), Z1
	VMOVDQU64       128(SI), Z2
	VMOVDQU64       192(SI), Z3

turn:
	ADDQ $256, SI
	SUBQ $256, CX
	CMPQ CX, $256
	JLT  join
	FOLD(Z6, (SI), Z0)
	FOLD(Z6, 64(SI), Z1)
	FOLD(Z6, 128(SI), Z2)
	FOLD(Z6, 192(SI), Z3)
	JMP  turn

join:
	FOLD(Z7, Z1, Z0)
	FOLD(Z7, Z2, Z0)
	FOLD(Z7, Z3, Z0)

register:
	SUBQ $64, CX
	JLT  finish
	FOLD(Z7, (SI), Z0)
	ADDQ $64, SI
	JMP  register

finish:
	VMOVDQU64 Z0, (SP)
	VZEROUPPER
	XORL      AX, AX
	CRC32Q    (SP), AX
	CRC32Q    8(SP), AX
	CRC32Q    16(SP), AX
	CRC32Q    24(SP), AX
	CRC32Q    32(SP), AX
	CRC32Q    40(SP), AX
	CRC32Q    48(SP), AX
	CRC32Q    56(SP), AX
	MOVL      AX, ret+40(FP)
	RET
