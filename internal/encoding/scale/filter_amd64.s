#include "go_asm.h"
#include "textflag.h"

// ACCUMULATE adds 32 weighted samples of the lines at AX and BX to two vectors of sums.
#define ACCUMULATE(offset, low, high) \
	VMOVDQU    offset(SI)(AX*1), Y4;     \
	VPUNPCKHBW offset(SI)(BX*1), Y4, Y5; \
	VPUNPCKLBW offset(SI)(BX*1), Y4, Y4; \
	VPMADDUBSW Y6, Y4, Y4;               \
	VPMADDUBSW Y6, Y5, Y5;               \
	VPADDW     Y4, low, low;             \
	VPADDW     Y5, high, high

#define STORE_SUMS(offset, low, high) \
	VPSRAW    $7, low, low;   \
	VPSRAW    $7, high, high; \
	VPACKSSWB high, low, low; \
	VPXOR     Y8, low, low;   \
	VMOVDQU   low, offset(DI)(DX*1)

// func filterLines(target, source *Plane, width int, pairs []linePair, pairCount int)
TEXT ·filterLines(SB), NOSPLIT, $0-56
	MOVQ   target+0(FP), AX
	MOVQ   Plane_Samples(AX), DI
	MOVQ   source+8(FP), R15
	MOVQ   Plane_Stride(R15), R8
	MOVQ   Plane_Samples(R15), R15
	MOVQ   width+16(FP), R13
	SUBQ   $const_stripSize, R13       // The last column at which a block may start.
	MOVQ   pairs_base+24(FP), R9
	MOVQ   pairs_len+32(FP), R14
	MOVQ   pairCount+48(FP), R10

	// A sum with overshoot fits into a signed word once mid-gray is subtracted. Y7 also rounds it.
	MOVL         $(const_unitWeight/2-128*const_unitWeight), AX
	VMOVD        AX, X7
	VPBROADCASTW X7, Y7
	MOVL         $128, AX
	VMOVD        AX, X8
	VPBROADCASTB X8, Y8

line:
	XORL DX, DX

block:
	// A picture is rarely in a cache, and the hardware does not follow several rows. R12 is a filter's height below SI.
	LEAQ    (R15)(DX*1), SI
	MOVQ    R10, R12
	IMULQ   R8, R12
	LEAQ    (SI)(R12*2), R12
	VMOVDQA Y7, Y0
	VMOVDQA Y7, Y1
	VMOVDQA Y7, Y2
	VMOVDQA Y7, Y3
	MOVQ    R9, R11
	MOVQ    R10, CX

pair:
	MOVL         linePair_lines(R11), AX
	MOVL         linePair_lines+4(R11), BX
	IMULQ        R8, AX
	IMULQ        R8, BX
	PREFETCHT0   (R12)(BX*1)
	VPBROADCASTD linePair_weights(R11), Y6
	ACCUMULATE(0, Y0, Y1)
	ACCUMULATE(32, Y2, Y3)
	ADDQ         $linePair__size, R11
	DECQ         CX
	JNZ          pair

	STORE_SUMS(0, Y0, Y1)
	STORE_SUMS(32, Y2, Y3)

	// The last block overlaps the previous one.
	CMPQ    DX, R13
	JEQ     next
	ADDQ    $const_stripSize, DX
	CMPQ    DX, R13
	CMOVQGT R13, DX
	JMP     block

next:
	MOVQ target+0(FP), AX
	ADDQ Plane_Stride(AX), DI
	MOVQ R11, R9
	SUBQ R10, R14
	JG   line
	VZEROUPPER
	RET

// LOAD_ROWS interleaves the bytes of the rows at AX, and advances it.
#define LOAD_ROWS(unpack, result) \
	VMOVDQU (AX), result;               \
	unpack  (AX)(R8*1), result, result; \
	LEAQ    (AX)(R8*2), AX

#define INTERLEAVE(unpackLow, unpackHigh, first, second, low, high) \
	unpackLow  second, first, low; \
	unpackHigh second, first, high

// STORE_COLUMNS writes two columns at BX, and two more at 16 lines from there, and advances it.
#define STORE_COLUMNS(upper, lower) \
	INTERLEAVE(VPUNPCKLQDQ, VPUNPCKHQDQ, upper, lower, Y8, Y9); \
	VMOVDQU      X8, (BX);            \
	VEXTRACTI128 $1, Y8, (BX)(R12*1); \
	ADDQ         R9, BX;              \
	VMOVDQU      X9, (BX);            \
	VEXTRACTI128 $1, Y9, (BX)(R12*1); \
	ADDQ         R9, BX

// TRANSPOSE_HALF moves 8 of the 16 columns in each lane of the 16 rows at CX.
#define TRANSPOSE_HALF(unpack) \
	MOVQ CX, AX;                                         \
	LOAD_ROWS(unpack, Y0);                               \
	LOAD_ROWS(unpack, Y1);                               \
	LOAD_ROWS(unpack, Y2);                               \
	LOAD_ROWS(unpack, Y3);                               \
	LOAD_ROWS(unpack, Y4);                               \
	LOAD_ROWS(unpack, Y5);                               \
	LOAD_ROWS(unpack, Y6);                               \
	LOAD_ROWS(unpack, Y7);                               \
	INTERLEAVE(VPUNPCKLWD, VPUNPCKHWD, Y0, Y1, Y8, Y9);   \
	INTERLEAVE(VPUNPCKLWD, VPUNPCKHWD, Y2, Y3, Y10, Y11); \
	INTERLEAVE(VPUNPCKLWD, VPUNPCKHWD, Y4, Y5, Y12, Y13); \
	INTERLEAVE(VPUNPCKLWD, VPUNPCKHWD, Y6, Y7, Y14, Y15); \
	INTERLEAVE(VPUNPCKLDQ, VPUNPCKHDQ, Y8, Y10, Y0, Y1);  \
	INTERLEAVE(VPUNPCKLDQ, VPUNPCKHDQ, Y9, Y11, Y2, Y3);  \
	INTERLEAVE(VPUNPCKLDQ, VPUNPCKHDQ, Y12, Y14, Y4, Y5); \
	INTERLEAVE(VPUNPCKLDQ, VPUNPCKHDQ, Y13, Y15, Y6, Y7); \
	STORE_COLUMNS(Y0, Y4);                               \
	STORE_COLUMNS(Y1, Y5);                               \
	STORE_COLUMNS(Y2, Y6);                               \
	STORE_COLUMNS(Y3, Y7)

// func transpose(target, source *Plane, width, height int)
TEXT ·transpose(SB), NOSPLIT, $0-32
	MOVQ target+0(FP), DI
	MOVQ Plane_Stride(DI), R9
	MOVQ Plane_Samples(DI), DI
	MOVQ source+8(FP), SI
	MOVQ Plane_Stride(SI), R8
	MOVQ Plane_Samples(SI), SI
	MOVQ width+16(FP), R10
	MOVQ height+24(FP), R11
	MOVQ R9, R12
	SHLQ $4, R12

columns:
	MOVQ SI, CX
	XORL DX, DX

rows:
	LEAQ (DI)(DX*1), BX
	TRANSPOSE_HALF(VPUNPCKLBW)
	TRANSPOSE_HALF(VPUNPCKHBW)
	MOVQ AX, CX
	ADDQ $16, DX
	CMPQ DX, R11
	JL   rows

	ADDQ $32, SI
	LEAQ (DI)(R12*2), DI
	SUBQ $32, R10
	JG   columns
	VZEROUPPER
	RET
