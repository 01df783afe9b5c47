#include "go_asm.h"
#include "textflag.h"

// kernels.go specifies each function. There is no fused multiply-add, because it rounds differently.

// SUM leaves the sum of the elements of a in the lowest element of aLow, the low half of a.
// It overwrites Y14.
#define SUM(a, aLow) \
	VMOVSHDUP    a, Y14;     \
	VADDPS       Y14, a, a;  \
	VPERMILPS    $2, a, Y14; \
	VADDPS       Y14, a, a;  \
	VEXTRACTF128 $1, a, X14; \
	VADDSS       X14, aLow, aLow

// func dotProductAVX(a, b *float32, length int) float32
TEXT ·dotProductAVX(SB), NOSPLIT, $0-28
	MOVQ   a+0(FP), SI
	MOVQ   b+8(FP), DI
	MOVQ   length+16(FP), CX
	VXORPS Y0, Y0, Y0
	XORQ   AX, AX

loop:
	VMOVUPS (SI)(AX*4), Y1
	VMULPS  (DI)(AX*4), Y1, Y1
	VADDPS  Y1, Y0, Y0
	ADDQ    $8, AX
	CMPQ    AX, CX
	JLT     loop
	SUM(Y0, X0)
	VMOVSS  X0, ret+24(FP)
	VZEROUPPER
	RET

#define LOAD_START(offset, pointer) \
	MOVLQSX offset(BX), pointer; \
	LEAQ    (DX)(pointer*4), pointer

#define ACCUMULATE(pointer, sum) \
	VMULPS (pointer)(AX*4), Y8, Y9; \
	VADDPS Y9, sum, sum

// func correlateAVX(products, series, data []float32, starts []int32)
// It computes four products in each pass over series.
TEXT ·correlateAVX(SB), NOSPLIT, $0-96
	MOVQ products_base+0(FP), DI
	MOVQ series_base+24(FP), SI
	MOVQ series_len+32(FP), CX
	MOVQ data_base+48(FP), DX
	MOVQ starts_base+72(FP), BX
	MOVQ starts_len+80(FP), R12

group:
	LOAD_START(0, R8)
	LOAD_START(4, R9)
	LOAD_START(8, R10)
	LOAD_START(12, R11)
	VXORPS Y0, Y0, Y0
	VXORPS Y1, Y1, Y1
	VXORPS Y2, Y2, Y2
	VXORPS Y3, Y3, Y3
	XORQ   AX, AX

loop:
	VMOVUPS (SI)(AX*4), Y8
	ACCUMULATE(R8, Y0)
	ACCUMULATE(R9, Y1)
	ACCUMULATE(R10, Y2)
	ACCUMULATE(R11, Y3)
	ADDQ    $8, AX
	CMPQ    AX, CX
	JLT     loop

	VHADDPS      Y1, Y0, Y0
	VHADDPS      Y3, Y2, Y2
	VHADDPS      Y2, Y0, Y0
	VEXTRACTF128 $1, Y0, X1
	VADDPS       X1, X0, X0
	VMOVUPS      X0, (DI)
	ADDQ         $16, DI
	ADDQ         $16, BX
	SUBQ         $4, R12
	JGT          group
	VZEROUPPER
	RET

// func subtractScaledAVX(target, source []float32, factor float32)
TEXT ·subtractScaledAVX(SB), NOSPLIT, $0-52
	MOVQ         target_base+0(FP), DI
	MOVQ         target_len+8(FP), CX
	MOVQ         source_base+24(FP), SI
	VBROADCASTSS factor+48(FP), Y0
	XORQ         AX, AX

loop:
	VMULPS  (SI)(AX*4), Y0, Y1
	VMOVUPS (DI)(AX*4), Y2
	VSUBPS  Y1, Y2, Y2
	VMOVUPS Y2, (DI)(AX*4)
	ADDQ    $8, AX
	CMPQ    AX, CX
	JLT     loop
	VZEROUPPER
	RET

// func multiplyAVX(products, a, b []float32)
TEXT ·multiplyAVX(SB), NOSPLIT, $0-72
	MOVQ products_base+0(FP), DI
	MOVQ products_len+8(FP), CX
	MOVQ a_base+24(FP), SI
	MOVQ b_base+48(FP), DX
	XORQ AX, AX

loop:
	VMOVUPS (SI)(AX*4), Y0
	VMULPS  (DX)(AX*4), Y0, Y0
	VMOVUPS Y0, (DI)(AX*4)
	ADDQ    $8, AX
	CMPQ    AX, CX
	JLT     loop
	VZEROUPPER
	RET

#define ADD_ROW(index, sum) \
	VBROADCASTSS (4*index)(BX), Y8; \
	VMULPS       (AX), Y8, Y9;      \
	VADDPS       Y9, sum, sum;      \
	ADDQ         CX, AX

#define ADD_WIDE_ROW(index, sum, nextSum) \
	VBROADCASTSS (4*index)(BX), Y8;     \
	VMULPS       (AX), Y8, Y9;          \
	VMULPS       32(AX), Y8, Y10;       \
	VADDPS       Y9, sum, sum;          \
	VADDPS       Y10, nextSum, nextSum; \
	ADDQ         CX, AX

#define CLEAR(a, b, c, d) \
	VXORPS a, a, a; \
	VXORPS b, b, b; \
	VXORPS c, c, c; \
	VXORPS d, d, d

#define STORE_COLUMNS(a, b, c, d) \
	VADDPS  b, a, a;    \
	VADDPS  d, c, c;    \
	VADDPS  c, a, a;    \
	VADDPS  (DI), a, a; \
	VMOVUPS a, (DI);    \
	ADDQ    $32, DI;    \
	ADDQ    $32, SI;    \
	SUBQ    $32, R8

// func accumulateAVX(target, matrix, weights []float32)
// CX is a row's length in bytes, and R8 the part of it that remains.
TEXT ·accumulateAVX(SB), NOSPLIT, $0-72
	MOVQ target_base+0(FP), DI
	MOVQ target_len+8(FP), CX
	MOVQ matrix_base+24(FP), SI
	MOVQ weights_base+48(FP), R9
	MOVQ weights_len+56(FP), DX
	LEAQ (R9)(DX*4), DX
	SHLQ $2, CX
	MOVQ CX, R8

columns:
	MOVQ SI, AX
	MOVQ R9, BX
	CLEAR(Y0, Y1, Y2, Y3)
	CMPQ R8, $64
	JLT  narrow
	CLEAR(Y4, Y5, Y6, Y7)

wide:
	ADD_WIDE_ROW(0, Y0, Y4)
	ADD_WIDE_ROW(1, Y1, Y5)
	ADD_WIDE_ROW(2, Y2, Y6)
	ADD_WIDE_ROW(3, Y3, Y7)
	ADDQ $16, BX
	CMPQ BX, DX
	JLT  wide
	STORE_COLUMNS(Y0, Y1, Y2, Y3)
	STORE_COLUMNS(Y4, Y5, Y6, Y7)
	JGT  columns
	VZEROUPPER
	RET

narrow:
	ADD_ROW(0, Y0)
	ADD_ROW(1, Y1)
	ADD_ROW(2, Y2)
	ADD_ROW(3, Y3)
	ADDQ $16, BX
	CMPQ BX, DX
	JLT  narrow
	STORE_COLUMNS(Y0, Y1, Y2, Y3)
	VZEROUPPER
	RET

// func dotRectifiedAVX(a, b *float32, length int) float32
TEXT ·dotRectifiedAVX(SB), NOSPLIT, $0-28
	MOVQ   a+0(FP), SI
	MOVQ   b+8(FP), DI
	MOVQ   length+16(FP), CX
	VXORPS Y0, Y0, Y0
	VXORPS Y2, Y2, Y2
	XORQ   AX, AX

loop:
	VMOVUPS (SI)(AX*4), Y1
	VMAXPS  Y2, Y1, Y1
	VMULPS  (DI)(AX*4), Y1, Y1
	VADDPS  Y1, Y0, Y0
	ADDQ    $8, AX
	CMPQ    AX, CX
	JLT     loop
	SUM(Y0, X0)
	VMOVSS  X0, ret+24(FP)
	VZEROUPPER
	RET

DATA  absoluteMask<>(SB)/4, $0x7fffffff
GLOBL absoluteMask<>(SB), RODATA|NOPTR, $4

// func sumHuberAVX(base, offsets, weights []float32, factor, threshold float32) float32
TEXT ·sumHuberAVX(SB), NOSPLIT, $0-84
	MOVQ         base_base+0(FP), SI
	MOVQ         offsets_base+24(FP), DI
	MOVQ         weights_base+48(FP), DX
	MOVQ         weights_len+56(FP), CX
	VBROADCASTSS factor+72(FP), Y3
	VBROADCASTSS threshold+76(FP), Y4
	VBROADCASTSS absoluteMask<>(SB), Y5
	VXORPS       Y0, Y0, Y0
	XORQ         AX, AX

loop:
	VMULPS (DI)(AX*4), Y3, Y1
	VADDPS (SI)(AX*4), Y1, Y1
	VANDPS Y5, Y1, Y1
	VMINPS Y4, Y1, Y2
	VADDPS Y1, Y1, Y1
	VSUBPS Y2, Y1, Y1
	VMULPS Y2, Y1, Y1
	VMULPS (DX)(AX*4), Y1, Y1
	VADDPS Y1, Y0, Y0
	ADDQ   $8, AX
	CMPQ   AX, CX
	JLT    loop
	SUM(Y0, X0)
	VMOVSS X0, ret+80(FP)
	VZEROUPPER
	RET

// func limitAVX(numbers []float32, limit, minMagnitude float32)
TEXT ·limitAVX(SB), NOSPLIT, $0-32
	MOVQ         numbers_base+0(FP), DI
	MOVQ         numbers_len+8(FP), CX
	VBROADCASTSS limit+24(FP), Y3
	VBROADCASTSS minMagnitude+28(FP), Y4
	VBROADCASTSS absoluteMask<>(SB), Y5
	VXORPS       Y6, Y6, Y6
	VSUBPS       Y3, Y6, Y6
	XORQ         AX, AX

loop:
	VMOVUPS (DI)(AX*4), Y0
	VANDPS  Y5, Y0, Y1
	VCMPPS  $0x1d, Y4, Y1, Y1 // greater or equal, and false for NaN
	VMINPS  Y3, Y0, Y0
	VMAXPS  Y6, Y0, Y0
	VANDPS  Y1, Y0, Y0
	VMOVUPS Y0, (DI)(AX*4)
	ADDQ    $8, AX
	CMPQ    AX, CX
	JLT     loop
	VZEROUPPER
	RET
