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

// func mergeGFNI(row, planes []byte, planeBytes int, centre, step uint8)
TEXT ·mergeGFNI(SB), NOSPLIT, $0-58
	MOVQ         row_base+0(FP), DI
	MOVQ         planes_base+24(FP), SI
	MOVQ         planes_len+32(FP), R9
	MOVQ         planeBytes+48(FP), DX
	SUBQ         DX, R9                 // where the highest plane begins, or negative if there is none
	MOVBQZX      centre+56(FP), BX
	VPBROADCASTB BX, Z2
	MOVBQZX      step+57(FP), CX
	SHLQ         $3, CX
	MOVQ         UNFOLDING, AX
	SHRQ         CX, AX                 // which multiplies its result by the step
	VPBROADCASTQ AX, Z3

	// The row's last register may overlap the one before it, so its quotients are loaded before any is overwritten.
	LEAQ      -8(DX), R8       // its first group
	VMOVDQU64 (DI)(R8*8), Z1
	XORQ      BX, BX           // the first group of the present register

values:
	CMPQ      BX, R8
	JGE       last
	VMOVDQU64 (DI)(BX*8), Z0

planes:
	LEAQ  (SI)(BX*1), R10
	MOVQ  R9, AX
	TESTQ AX, AX
	JLT   unfold

plane:
	KMOVQ    (R10)(AX*1), K1
	VPMOVM2B K1, Z4          // -1 where the bit is set
	VPADDB   Z0, Z0, Z0
	VPSUBB   Z4, Z0, Z0
	SUBQ     DX, AX
	JGE      plane

unfold:
	VGF2P8AFFINEQB $0, Z3, Z0, Z0
	VPADDB         Z2, Z0, Z0
	VMOVDQU64      Z0, (DI)(BX*8)
	ADDQ           $8, BX
	CMPQ           BX, DX
	JLT            values
	VZEROUPPER
	RET

last:
	MOVQ      R8, BX
	VMOVDQA64 Z1, Z0
	JMP       planes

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

// func readQuotientsVBMI2(dst []byte, count int, packed []byte) (filled, read int, zeros uint8)
TEXT ·readQuotientsVBMI2(SB), NOSPLIT, $0-73
	MOVQ      dst_base+0(FP), DI
	MOVQ      count+24(FP), R8
	MOVQ      packed_base+32(FP), SI
	MOVQ      packed_len+40(FP), R9
	SUBQ      $8, R9                 // where the last whole word begins
	VMOVDQU64 positions<>(SB), Z0
	XORQ      AX, AX                 // filled
	XORQ      BX, BX                 // read
	XORQ      DX, DX                 // the zeros after the last one bit

word:
	CMPQ    BX, R9
	JGT     done
	MOVQ    (SI)(BX*1), R10
	POPCNTQ R10, CX
	JEQ     done            // so many zeros are rare
	ADDQ    AX, CX

	// A quotient is the position of its one bit, less that at which its code begins: 0, or just after the one before.
	// The compressions merge into a register that was just cleared, since some processors wait for its old contents even when zeroing.
	LEAQ        1(R10)(R10*1), R11
	KMOVQ       R10, K1
	KMOVQ       R11, K2
	VPXOR       X1, X1, X1
	VPXOR       X2, X2, X2
	VPCOMPRESSB Z0, K1, Z1
	VPCOMPRESSB Z0, K2, Z2
	VPSUBB      Z2, Z1, Z1
	VMOVD       DX, X3
	VPADDB      Z3, Z1, Z1
	VMOVDQU64   Z1, (DI)(AX*1)
	CMPQ        CX, R8
	JGE         last
	LZCNTQ      R10, DX
	MOVQ        CX, AX
	ADDQ        $8, BX
	JMP         word

last:
	// The row ends in the byte that has the one bit of its last quotient.
	LEAQ   -1(R8), CX
	SUBQ   AX, CX
	XORQ   R11, R11
	BTSQ   CX, R11
	PDEPQ  R10, R11, R11
	TZCNTQ R11, R11
	SHRQ   $3, R11
	LEAQ   1(BX)(R11*1), BX
	MOVQ   R8, AX

done:
	MOVQ AX, filled+56(FP)
	MOVQ BX, read+64(FP)
	MOVB DX, zeros+72(FP)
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
