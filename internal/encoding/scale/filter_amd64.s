#include "go_asm.h"
#include "textflag.h"

// SET_MASK sets K1 to the first count bytes of a vector, or to all. It changes AX and BX.
#define SET_MASK(count) \
	MOVQ    $const_vectorSize, BX; \
	CMPQ    count, BX;             \
	CMOVQLT count, BX;             \
	MOVQ    $-1, AX;               \
	BZHIQ   BX, AX, AX;            \
	KMOVQ   AX, K1

// func filterColumns(target, source []byte, stride int, pairs []rowPair)
TEXT ·filterColumns(SB), NOSPLIT, $0-80
	MOVQ  target_base+0(FP), DI
	MOVQ  target_len+8(FP), DX
	MOVQ  source_base+24(FP), SI
	MOVQ  stride+48(FP), R8
	MOVQ  pairs_base+56(FP), R9
	MOVQ  pairs_len+64(FP), R10

	// The source is rarely in a cache, and the hardware does not follow several rows. R12 is a filter's height below SI.
	LEAQ  (R10)(R10*1), R12
	IMULQ R8, R12
	ADDQ  SI, R12

	// A sum with overshoot fits into a signed word once mid-gray is subtracted. Z6 also rounds it.
	MOVL         $(const_unitWeight/2-128*const_unitWeight), AX
	VPBROADCASTW AX, Z6
	MOVL         $128, AX
	VPBROADCASTB AX, Z7

column:
	SET_MASK(DX)
	VMOVDQA64 Z6, Z0
	VMOVDQA64 Z6, Z1
	MOVQ      R9, R11
	MOVQ      R10, CX

pair:
	MOVQ         rowPair_rows(R11), AX
	MOVQ         rowPair_rows+8(R11), BX
	IMULQ        R8, AX
	IMULQ        R8, BX
	PREFETCHT0   (R12)(BX*1)
	VPBROADCASTD rowPair_weights(R11), Z5
	VMOVDQU8.Z   (SI)(AX*1), K1, Z2
	VMOVDQU8.Z   (SI)(BX*1), K1, Z3
	VPUNPCKHBW   Z3, Z2, Z4
	VPUNPCKLBW   Z3, Z2, Z2
	VPMADDUBSW   Z5, Z2, Z2
	VPMADDUBSW   Z5, Z4, Z4
	VPADDW       Z2, Z0, Z0
	VPADDW       Z4, Z1, Z1
	ADDQ         $rowPair__size, R11
	DECQ         CX
	JNZ          pair

	VPSRAW    $7, Z0, Z0
	VPSRAW    $7, Z1, Z1
	VPACKSSWB Z1, Z0, Z0
	VPXORD    Z7, Z0, Z0
	VMOVDQU8  Z0, K1, (DI)
	ADDQ      $const_vectorSize, SI
	ADDQ      $const_vectorSize, R12
	ADDQ      $const_vectorSize, DI
	SUBQ      $const_vectorSize, DX
	JG        column
	VZEROUPPER
	RET

// func filterRow(target, row []byte, blockStarts []int64, tables []byte, blockWidth, groupCount int)
TEXT ·filterRow(SB), NOSPLIT, $0-112
	MOVQ target_base+0(FP), DI
	MOVQ target_len+8(FP), DX
	MOVQ row_base+24(FP), SI
	MOVQ blockStarts_base+48(FP), R8
	MOVQ tables_base+72(FP), R9
	MOVQ blockWidth+96(FP), R10
	MOVQ groupCount+104(FP), R11

	MOVL         $(const_unitWeight/2), AX
	VPBROADCASTD AX, Z6
	VPXORD       Z7, Z7, Z7

block:
	MOVQ      (R8), R12
	ADDQ      SI, R12
	VMOVDQU64 (R9), Z1
	VMOVDQA64 Z6, Z0
	MOVQ      R11, CX

group:
	ADDQ     $const_vectorSize, R9
	VPERMB   (R12), Z1, Z2
	VPDPBUSD (R9), Z2, Z0
	ADDQ     $const_tapsPerGroup, R12
	DECQ     CX
	JNZ      group

	VPSRAD    $7, Z0, Z0
	VPMAXSD   Z7, Z0, Z0
	VPMOVUSDB Z0, X0
	CMPQ      DX, $const_laneCount
	JL        partial

	// The next block overwrites the lanes from blockWidth on.
	VMOVDQU X0, (DI)

next:
	ADDQ $const_vectorSize, R9
	ADDQ $8, R8
	ADDQ R10, DI
	SUBQ R10, DX
	JG   block
	VZEROUPPER
	RET

partial:
	SET_MASK(DX)
	VMOVDQU8 X0, K1, (DI)
	JMP      next
