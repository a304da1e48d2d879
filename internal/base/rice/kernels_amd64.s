#include "go_asm.h"
#include "textflag.h"

// groupOfValue says which of four bytes of a plane has the bit of each of 32 values.
DATA groupOfValue<>+0(SB)/8, $0x0000000000000000
DATA groupOfValue<>+8(SB)/8, $0x0101010101010101
DATA groupOfValue<>+16(SB)/8, $0x0202020202020202
DATA groupOfValue<>+24(SB)/8, $0x0303030303030303
GLOBL groupOfValue<>(SB), RODATA|NOPTR, $32

#define EACH_BYTE(value, xmm, ymm) \
	MOVQ         value, AX \
	VMOVQ        AX, xmm   \
	VPBROADCASTB xmm, ymm

// func mergeAVX2(row, planes []byte, planeBytes int, centre, step uint8)
TEXT ·mergeAVX2(SB), NOSPLIT, $0-58
	MOVQ    row_base+0(FP), DI
	MOVQ    row_len+8(FP), R8
	ADDQ    DI, R8                 // the end of the row
	MOVQ    planes_base+24(FP), SI
	MOVQ    planes_len+32(FP), R9
	MOVQ    planeBytes+48(FP), DX
	SUBQ    DX, R9                 // where the highest plane begins, or negative if there is none
	MOVBQZX centre+56(FP), BX
	MOVBQZX step+57(FP), CX

	VMOVDQU      groupOfValue<>(SB), Y8
	MOVQ         $0x8040201008040201, AX
	VMOVQ        AX, X9
	VPBROADCASTQ X9, Y9                  // each value's bit within its byte of a plane
	EACH_BYTE($1, X10, Y10)
	EACH_BYTE($0x7f, X11, Y11)
	EACH_BYTE(BX, X12, Y12)
	MOVQ         $0xff, BX
	SHRQ         CX, BX
	EACH_BYTE(BX, X13, Y13)              // AVX2 shifts no single bytes, so bits that would cross are masked first
	VMOVQ        CX, X14

values:
	VMOVDQU (DI), Y0
	MOVQ    R9, AX
	TESTQ   AX, AX
	JLT     unfold

plane:
	VPBROADCASTD (SI)(AX*1), Y1
	VPSHUFB      Y8, Y1, Y1
	VPAND        Y9, Y1, Y1
	VPCMPEQB     Y9, Y1, Y1     // -1 where the bit is set
	VPADDB       Y0, Y0, Y0
	VPSUBB       Y1, Y0, Y0
	SUBQ         DX, AX
	JGE          plane

unfold:
	VPAND    Y10, Y0, Y1
	VPCMPEQB Y10, Y1, Y1 // -1 where the distance is negative
	VPSRLW   $1, Y0, Y0
	VPAND    Y11, Y0, Y0
	VPXOR    Y1, Y0, Y0
	VPAND    Y13, Y0, Y0
	VPSLLW   X14, Y0, Y0
	VPADDB   Y12, Y0, Y0
	VMOVDQU  Y0, (DI)
	ADDQ     $4, SI
	ADDQ     $32, DI
	CMPQ     DI, R8
	JCS      values
	VZEROUPPER
	RET

// UNFOLDING is the matrix over GF(2) that takes a folded number to its distance: bit k of that is bit k+1 plus bit 0.
#define UNFOLDING $0x0305091121418101

// positions has 0 to 63.
DATA positions<>+0(SB)/8, $0x0706050403020100
DATA positions<>+8(SB)/8, $0x0f0e0d0c0b0a0908
DATA positions<>+16(SB)/8, $0x1716151413121110
DATA positions<>+24(SB)/8, $0x1f1e1d1c1b1a1918
DATA positions<>+32(SB)/8, $0x2726252423222120
DATA positions<>+40(SB)/8, $0x2f2e2d2c2b2a2928
DATA positions<>+48(SB)/8, $0x3736353433323130
DATA positions<>+56(SB)/8, $0x3f3e3d3c3b3a3938
GLOBL positions<>(SB), RODATA|NOPTR, $64

// JOIN_LANES combines the eight 64-bit lanes of a register in its lowest. It takes the register by all three of its names.
#define JOIN_LANES(op, x, y, z) \
	VEXTRACTI64X4 $1, z, Y0 \
	op            Y0, y, y  \
	VEXTRACTI128  $1, y, X0 \
	op            X0, x, x  \
	VPSRLDQ       $8, x, X0 \
	op            X0, x, x

// func decodeBodyVBMI2(dst *byte, groups int, body []byte, centre, step, width uint8) (read int, seen uint64, sum int)
//
// The first pass writes the position of each one bit, modulo 256, from dst+1 on. A quotient is the distance between
// two neighbours, less 1. The second pass writes each register of values just behind the positions that it still needs.
TEXT ·decodeBodyVBMI2(SB), NOSPLIT, $0-72
	MOVQ         dst+0(FP), DI
	MOVQ         groups+8(FP), DX
	LEAQ         (DX*8), R8             // the number of values
	MOVBQZX      width+42(FP), R12
	IMULQ        DX, R12                // the bytes of the planes
	MOVQ         body_base+16(FP), R13
	LEAQ         (R13)(R12*1), SI       // the codes
	MOVQ         body_len+24(FP), R9
	SUBQ         R12, R9
	SUBQ         $8, R9                 // where their last whole word begins
	VMOVDQU64    positions<>(SB), Z0
	MOVQ         $64, AX
	VPBROADCASTB AX, Z5
	MOVB         $-1, (DI)
	XORQ         AX, AX                 // positions written
	XORQ         BX, BX                 // bytes read

word:
	CMPQ BX, R9
	JGT  part
	MOVQ (SI)(BX*1), R10

	// The compression merges into a register that was just cleared, since some processors wait for its old contents even when zeroing.
compress:
	KMOVQ       R10, K1
	POPCNTQ     R10, CX
	VPXOR       X1, X1, X1
	VPCOMPRESSB Z0, K1, Z1
	VMOVDQU64   Z1, 1(DI)(AX*1)
	VPADDB      Z5, Z0, Z0
	ADDQ        $8, BX
	ADDQ        CX, AX
	CMPQ        AX, R8
	JLT         word

	// The row ends in the byte that has the one bit of its last quotient.
	LEAQ   -1(R8)(CX*1), CX
	SUBQ   AX, CX
	XORQ   R11, R11
	BTSQ   CX, R11
	PDEPQ  R10, R11, R11
	TZCNTQ R11, R11
	SHRQ   $3, R11
	LEAQ   -7(BX)(R11*1), BX
	MOVQ   BX, read+48(FP)

	// So the codes have a byte for each group at least, and a word can be read from any group of any plane.
	MOVBQZX      centre+40(FP), BX
	VPBROADCASTB BX, Z2
	MOVBQZX      step+41(FP), CX
	SHLQ         $3, CX
	MOVQ         UNFOLDING, AX
	SHRQ         CX, AX                // which multiplies its result by the step
	VPBROADCASTQ AX, Z3
	VPTERNLOGQ   $0xff, Z5, Z5, Z5     // -1
	VPXOR        X6, X6, X6            // the bits seen
	VPXOR        X7, X7, X7            // the sums
	VPXOR        X8, X8, X8
	KXNORQ       K2, K2, K2            // the lanes that are in the row
	SUBQ         DX, R12               // where the highest plane begins, or negative if there is none

values:
	CMPQ  R8, $64
	JGE   whole
	MOVQ  $-1, AX
	BZHIQ R8, AX, AX
	KMOVQ AX, K2

whole:
	VPSUBB   (DI), Z5, Z0
	VPADDB.Z 1(DI), Z0, K2, Z0
	VPORQ    Z0, Z6, Z6
	VPSADBW  Z8, Z0, Z1
	VPADDQ   Z1, Z7, Z7
	MOVQ     R12, AX
	TESTQ    AX, AX
	JLT      unfold

plane:
	KMOVQ  (R13)(AX*1), K1
	VPADDB Z0, Z0, Z0
	VPSUBB Z5, Z0, K1, Z0
	SUBQ   DX, AX
	JGE    plane

unfold:
	VGF2P8AFFINEQB $0, Z3, Z0, Z0
	VPADDB         Z2, Z0, Z0
	VMOVDQU64      Z0, (DI)
	ADDQ           $8, R13
	ADDQ           $64, DI
	SUBQ           $64, R8
	JGT            values

	JOIN_LANES(VPOR, X6, Y6, Z6)
	VMOVQ X6, seen+56(FP)
	JOIN_LANES(VPADDQ, X7, Y7, Z7)
	VMOVQ X7, sum+64(FP)
	VZEROUPPER
	RET

part:
	LEAQ       8(R9), CX
	SUBQ       BX, CX            // the bytes that are left
	JLE        cutShort
	MOVQ       $-1, R10
	BZHIQ      CX, R10, R10
	KMOVQ      R10, K1
	VMOVDQU8.Z (SI)(BX*1), K1, Z1
	VMOVQ      X1, R10
	JMP        compress

cutShort:
	MOVQ $0, read+48(FP)
	MOVQ $0, seen+56(FP)
	MOVQ $0, sum+64(FP)
	VZEROUPPER
	RET

// QUOTIENTS_OF_BYTE is a turn of readQuotientsPortably. An entry of the table has 16 bytes.
#define QUOTIENTS_OF_BYTE(at) \
	MOVBQZX at(SI)(BX*1), CX                    \
	ADDL    CX, CX                              \
	MOVQ    unaryByte_quotients(R10)(CX*8), R11 \
	ADDB    DX, R11                             \
	MOVQ    R11, (DI)(AX*1)                     \
	MOVBQZX unaryByte_count(R10)(CX*8), R11     \
	ADDQ    R11, AX                             \
	ANDB    unaryByte_carried(R10)(CX*8), DX    \
	ADDB    unaryByte_zerosAfter(R10)(CX*8), DX

// func readQuotientsAMD64(dst []byte, count int, packed []byte, table *[256]unaryByte) (filled, read int, zeros uint8)
TEXT ·readQuotientsAMD64(SB), NOSPLIT, $0-81
	MOVQ dst_base+0(FP), DI
	MOVQ count+24(FP), R8
	SUBQ $24, R8                // from here on, three bytes may reach the last quotient
	MOVQ packed_base+32(FP), SI
	MOVQ packed_len+40(FP), R9
	SUBQ $4, R9
	MOVQ table+56(FP), R10
	XORL AX, AX                 // filled
	XORL BX, BX                 // read
	XORL DX, DX                 // the zeros after the last one bit

four:
	CMPQ BX, R9
	JGT  done
	CMPQ AX, R8
	JGE  done
	QUOTIENTS_OF_BYTE(0)
	QUOTIENTS_OF_BYTE(1)
	QUOTIENTS_OF_BYTE(2)
	QUOTIENTS_OF_BYTE(3)
	ADDQ $4, BX
	JMP  four

done:
	MOVQ AX, filled+64(FP)
	MOVQ BX, read+72(FP)
	MOVB DX, zeros+80(FP)
	RET
