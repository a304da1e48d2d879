#include "go_asm.h"
#include "textflag.h"

#define EACH_BYTE(value, xmm, ymm) \
	MOVQ         value, AX \
	VMOVQ        AX, xmm   \
	VPBROADCASTB xmm, ymm

#define EACH_GROUP(value, xmm, ymm) \
	MOVQ         value, AX \
	VMOVQ        AX, xmm   \
	VPBROADCASTQ xmm, ymm

// COMBINE leaves in AX the four words of a register, joined by op.
#define COMBINE(op, xmm, ymm) \
	VEXTRACTI128 $1, ymm, X0  \
	op           X0, xmm, xmm \
	VPSRLDQ      $8, xmm, X0  \
	op           X0, xmm, xmm \
	VMOVQ        xmm, AX

// func surveyAVX2(row []byte, first uint8) (differences uint64, biasedSum int)
TEXT ·surveyAVX2(SB), NOSPLIT, $0-48
	MOVQ    row_base+0(FP), SI
	MOVQ    row_len+8(FP), DX
	MOVBQZX first+24(FP), BX
	EACH_BYTE(BX, X8, Y8)
	EACH_BYTE($0x80, X9, Y9)
	VPXOR   Y10, Y10, Y10
	VPXOR   Y2, Y2, Y2         // the differences
	VPXOR   Y3, Y3, Y3         // the sum

values:
	VPXOR   (SI), Y8, Y0
	VPOR    Y0, Y2, Y2
	VPXOR   (SI), Y9, Y1
	VPSADBW Y10, Y1, Y1
	VPADDQ  Y1, Y3, Y3
	ADDQ    $32, SI
	SUBQ    $32, DX
	JGT     values

	COMBINE(VPOR, X2, Y2)
	MOVQ AX, differences+32(FP)
	COMBINE(VPADDQ, X3, Y3)
	MOVQ AX, biasedSum+40(FP)
	VZEROUPPER
	RET

// func foldAVX2(row []byte, centre, step uint8) (total int)
TEXT ·foldAVX2(SB), NOSPLIT, $0-40
	MOVQ    row_base+0(FP), SI
	MOVQ    row_len+8(FP), DX
	MOVBQZX centre+24(FP), BX
	MOVBQZX step+25(FP), CX
	EACH_BYTE(BX, X8, Y8)
	MOVQ    $0xff, BX
	SHRQ    CX, BX
	EACH_BYTE(BX, X9, Y9)      // AVX2 shifts no single bytes, so bits that have crossed are masked
	VMOVQ   CX, X11
	VPXOR   Y10, Y10, Y10
	VPXOR   Y3, Y3, Y3         // the total

values:
	VMOVDQU  (SI), Y0
	VPSUBB   Y8, Y0, Y0
	VPCMPGTB Y0, Y10, Y1 // -1 where the distance is negative
	VPADDB   Y0, Y0, Y0
	VPXOR    Y1, Y0, Y0
	VPSRLW   X11, Y0, Y0
	VPAND    Y9, Y0, Y0
	VMOVDQU  Y0, (SI)
	VPSADBW  Y10, Y0, Y0
	VPADDQ   Y0, Y3, Y3
	ADDQ     $32, SI
	SUBQ     $32, DX
	JGT      values

	COMBINE(VPADDQ, X3, Y3)
	MOVQ AX, total+32(FP)
	VZEROUPPER
	RET

// func fillPlaneAVX2(plane, row []byte, bit uint8)
TEXT ·fillPlaneAVX2(SB), NOSPLIT, $0-49
	MOVQ    plane_base+0(FP), DI
	MOVQ    row_base+24(FP), SI
	MOVQ    row_len+32(FP), DX
	MOVBQZX bit+48(FP), CX
	XORQ    $7, CX               // how far the bit is from the top of its byte
	VMOVQ   CX, X8

values:
	VMOVDQU   (SI), Y0
	VPSLLW    X8, Y0, Y0
	VPMOVMSKB Y0, AX
	MOVL      AX, (DI)
	ADDQ      $4, DI
	ADDQ      $32, SI
	SUBQ      $32, DX
	JGT       values
	VZEROUPPER
	RET

// ADD_EARLIER adds to each byte of Y0 the one that lies so many bits before it in its group.
#define ADD_EARLIER(bits) \
	VPSLLQ bits, Y0, Y2 \
	VPADDB Y2, Y0, Y0

// SET_ONE sets in each group of Y3 the bit that the lowest byte of Y0's group names, and moves on to the next byte.
#define SET_ONE \
	VPAND   Y12, Y0, Y2 \
	VPSLLVQ Y2, Y13, Y2 \
	VPOR    Y2, Y3, Y3  \
	VPSRLQ  $8, Y0, Y0

// func codeQuotientsAVX2(codes []uint64, row []byte, width uint8)
TEXT ·codeQuotientsAVX2(SB), NOSPLIT, $0-49
	MOVQ    codes_base+0(FP), DI
	MOVQ    row_base+24(FP), SI
	MOVQ    row_len+32(FP), DX
	MOVBQZX width+48(FP), CX
	VMOVQ   CX, X8
	MOVQ    $0xff, BX
	SHRQ    CX, BX
	EACH_BYTE(BX, X9, Y9)
	VPXOR   Y10, Y10, Y10
	EACH_GROUP($0x0706050403020100, X11, Y11)
	EACH_GROUP($0xff, X12, Y12)
	EACH_GROUP($1, X13, Y13)
	EACH_GROUP($8, X6, Y6)       // the ones of a group
	EACH_GROUP($56, X7, Y7)      // longestCode

values:
	VMOVDQU  (SI), Y0
	VPSRLW   X8, Y0, Y0
	VPAND    Y9, Y0, Y0  // the quotients
	VPSADBW  Y10, Y0, Y1
	VPADDQ   Y6, Y1, Y1  // the lengths
	VPSLLQ   $56, Y1, Y3
	ADD_EARLIER($8)
	ADD_EARLIER($16)
	ADD_EARLIER($32)
	VPADDB   Y11, Y0, Y0 // the positions of the ones
	SET_ONE
	SET_ONE
	SET_ONE
	SET_ONE
	SET_ONE
	SET_ONE
	SET_ONE
	SET_ONE
	VPCMPGTQ Y7, Y1, Y1  // -1 where the code is too long
	VPANDN   Y3, Y1, Y3
	VMOVDQU  Y3, (DI)
	ADDQ     $32, DI
	ADDQ     $32, SI
	SUBQ     $32, DX
	JGT      values
	VZEROUPPER
	RET

// func putCodesAMD64(c *cursor, dst []byte, codes []uint64) (count int)
TEXT ·putCodesAMD64(SB), NOSPLIT, $0-64
	MOVQ c+0(FP), R12
	MOVQ dst_base+8(FP), DI
	MOVQ dst_len+16(FP), R8
	SUBQ $8, R8                           // where the last store may begin
	MOVQ codes_base+32(FP), SI
	MOVQ codes_len+40(FP), R9
	MOVQ cursor_end(R12), R10
	MOVQ cursor_pending(R12), R11
	MOVQ cursor_pendingBits(R12), CX
	MOVQ $((1<<const_longestCode)-1), R13
	XORQ BX, BX

code:
	CMPQ BX, R9
	JGE  done
	CMPQ R10, R8
	JGT  done
	MOVQ (SI)(BX*8), AX
	MOVQ AX, DX
	SHRQ $const_longestCode, DX
	JEQ  done
	ANDQ R13, AX
	SHLQ CX, AX
	ORQ  AX, R11
	MOVQ R11, (DI)(R10*1)
	ADDQ CX, DX                 // the bits that are pending now
	MOVQ DX, CX
	ANDQ $~7, CX
	SHRQ CX, R11
	SHRQ $3, CX
	ADDQ CX, R10
	MOVQ DX, CX
	ANDQ $7, CX
	INCQ BX
	JMP  code

done:
	MOVQ R10, cursor_end(R12)
	MOVQ R11, cursor_pending(R12)
	MOVQ CX, cursor_pendingBits(R12)
	MOVQ BX, count+56(FP)
	RET
