#include "go_asm.h"
#include "textflag.h"

// LOAD fills the window of a lane, unless that is near its end.
#define LOAD(i, position, window) \
	LEAQ  (const_lookUps*const_maxCodeBits)(position), AX \
	CMPQ  AX, (i*lane__size+lane_end)(DX)                 \
	JHI   done                                            \
	MOVQ  position, AX                                    \
	MOVQ  position, CX                                    \
	SHRQ  $3, AX                                          \
	ANDL  $7, CX                                          \
	SHRXQ CX, (SI)(AX*1), window                          \
	BTSQ  $63, window

#define LOOK_UP(i, n, window) \
	MOVL    window, AX                     \
	ANDL    $((1<<const_tableBits)-1), AX  \
	MOVWLZX (BX)(AX*2), AX                 \
	SHRXQ   AX, window, window             \
	MOVB    AH, (i*const_maxLaneBits+n)(DI)

#define LOOK_UP_IN_EACH(n) \
	LOOK_UP(0, n, R8)  \
	LOOK_UP(1, n, R9)  \
	LOOK_UP(2, n, R10) \
	LOOK_UP(3, n, R11)

// An entry of 0 moves nothing on, so the look-ups after it find it again, and only the last needs checking.
#define LAST_LOOK_UP(i, window) \
	LOOK_UP(i, 4, window) \
	TESTL AX, AX          \
	JEQ   lacking

#define ADVANCE(position, window) \
	LZCNTQ window, window \
	ADDQ   window, position

#define STORE(i, position) \
	MOVQ position, (i*lane__size+lane_position)(DX) \
	MOVQ DI, (i*lane__size+lane_count)(DX)

// func advanceBMI2(input []byte, table *literalTable, values *[lanes][maxLaneBits]byte, all *[lanes]lane) bool
TEXT ·advanceBMI2(SB), NOSPLIT, $0-49
	MOVQ input_base+0(FP), SI
	MOVQ table+24(FP), BX
	MOVQ values+32(FP), DI
	MOVQ all+40(FP), DX
	ADDQ lane_count(DX), DI
	MOVQ (0*lane__size+lane_position)(DX), R12
	MOVQ (1*lane__size+lane_position)(DX), R13
	MOVQ (2*lane__size+lane_position)(DX), R14
	MOVQ (3*lane__size+lane_position)(DX), R15
	MOVB $0, ret+48(FP)

round:
	LOAD(0, R12, R8)
	LOAD(1, R13, R9)
	LOAD(2, R14, R10)
	LOAD(3, R15, R11)
	LOOK_UP_IN_EACH(0)
	LOOK_UP_IN_EACH(1)
	LOOK_UP_IN_EACH(2)
	LOOK_UP_IN_EACH(3)
	LAST_LOOK_UP(0, R8)
	LAST_LOOK_UP(1, R9)
	LAST_LOOK_UP(2, R10)
	LAST_LOOK_UP(3, R11)
	ADVANCE(R12, R8)
	ADVANCE(R13, R9)
	ADVANCE(R14, R10)
	ADVANCE(R15, R11)
	ADDQ $const_lookUps, DI
	JMP  round

lacking:
	MOVB $1, ret+48(FP)

done:
	SUBQ values+32(FP), DI
	STORE(0, R12)
	STORE(1, R13)
	STORE(2, R14)
	STORE(3, R15)
	RET

// func addToEachAVX2(values []byte, addend byte)
TEXT ·addToEachAVX2(SB), NOSPLIT, $0-25
	MOVQ         values_base+0(FP), DI
	MOVQ         values_len+8(FP), CX
	MOVBQZX      addend+24(FP), AX
	VMOVQ        AX, X1
	VPBROADCASTB X1, Y1

values:
	VPADDB  (DI), Y1, Y0
	VMOVDQU Y0, (DI)
	ADDQ    $32, DI
	SUBQ    $32, CX
	JGT     values
	VZEROUPPER
	RET
