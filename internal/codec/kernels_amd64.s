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
