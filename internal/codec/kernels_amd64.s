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

#define ADD_GAIN(input, row) \
	VBROADCASTSS input, Y1;   \
	VMULPS       row, Y1, Y1; \
	VADDPS       Y1, Y0, Y0

#define UPDATE_ROW(gain, row) \
	VBROADCASTSS gain, Y1;   \
	VMULPS       Y0, Y1, Y1; \
	VMOVUPS      row, Y2;    \
	VSUBPS       Y1, Y2, Y2; \
	VMULPS       Y6, Y2, Y2; \
	VMOVUPS      Y2, row

#define ADD_BASE_GAIN(index) ADD_GAIN((4*index)(SI), (32*index)(R8))
#define UPDATE_BASE_ROW(index) UPDATE_ROW((4*index)(SP), (32*index)(R8))

// BASE_ROWS unrolls the eight rows that every filter has.
#define BASE_ROWS(STEP) \
	STEP(0); STEP(1); STEP(2); STEP(3); STEP(4); STEP(5); STEP(6); STEP(7); \
	ADDQ $256, R8; \
	MOVQ $8, BX

// func updateFilterAVX(numbers *float32, inputs *inputVector, inputCount int, o *observation) bool
// The stack frame holds the gain vector. AX is a panel's first input, BX a row's input, R8 the
// row's address and DX the number of weights, padding included.
TEXT ·updateFilterAVX(SB), NOSPLIT, $128-33
	MOVQ    numbers+0(FP), DI
	MOVQ    inputs+8(FP), SI
	MOVQ    inputCount+16(FP), CX
	MOVQ    o+24(FP), R9
	LEAQ    7(CX), DX
	ANDQ    $-8, DX
	LEAQ    (DI)(DX*4), R8
	VXORPS  Y0, Y0, Y0
	VXORPS  Y2, Y2, Y2     // leverage
	VXORPS  Y3, Y3, Y3     // squared length of the gain
	VMOVUPS Y0, 32(SP)
	VMOVUPS Y0, 64(SP)
	VMOVUPS Y0, 96(SP)
	XORQ    AX, AX
	VMOVUPS (SI), Y7
	BASE_ROWS(ADD_BASE_GAIN)
	MOVQ    $8, R10
	JMP     testGainRow

gainPanel:
	VMOVUPS (SI)(AX*4), Y7
	MOVQ    AX, BX
	LEAQ    8(AX), R10

gainRow:
	ADD_GAIN((SI)(BX*4), (R8))
	CMPQ         BX, R10
	JLT          nextGainRow
	VMULPS       (R8), Y7, Y1
	SUM(Y1, X1)
	VADDSS       (SP)(BX*4), X1, X1
	VMOVSS       X1, (SP)(BX*4)

nextGainRow:
	ADDQ $32, R8
	INCQ BX

testGainRow:
	CMPQ BX, CX
	JLT  gainRow

	VMOVUPS Y0, (SP)(AX*4)
	VMULPS  Y7, Y0, Y1
	VADDPS  Y1, Y2, Y2
	VMULPS  Y0, Y0, Y1
	VADDPS  Y1, Y3, Y3
	MOVQ    R10, AX
	CMPQ    AX, CX
	JGE     check
	VMOVUPS (SP)(AX*4), Y0
	JMP     gainPanel

check:
	// An unordered comparison sets the carry flag, so a NaN fails both tests.
	SUM(Y2, X2)
	SUM(Y3, X3)
	VXORPS    X0, X0, X0
	VUCOMISS  X0, X2
	JCS       indefinite
	VADDSS    observation_variance(R9), X2, X2
	MOVL      $const_maxGain, AX
	VCVTSI2SSL AX, X0, X0
	VMULSS    X2, X0, X0
	VUCOMISS  X3, X0
	JLS       indefinite

	VMOVSS       observation_predictionError(R9), X4
	VDIVSS       X2, X4, X4
	VSHUFPS      $0, X4, X4, X4
	VINSERTF128  $1, X4, Y4, Y4
	VMOVSS       observation_information(R9), X5
	VDIVSS       X2, X5, X5
	VSQRTSS      X5, X5, X5
	VSHUFPS      $0, X5, X5, X5
	VINSERTF128  $1, X5, Y5, Y5
	VBROADCASTSS observation_growth(R9), Y6
	XORQ         AX, AX

weights:
	VMOVUPS (SP)(AX*4), Y0
	VMULPS  Y4, Y0, Y1
	VADDPS  (DI)(AX*4), Y1, Y1
	VMOVUPS Y1, (DI)(AX*4)
	VMULPS  Y5, Y0, Y0
	VMOVUPS Y0, (SP)(AX*4)
	ADDQ    $8, AX
	CMPQ    AX, CX
	JLT     weights
	XORQ    AX, AX
	LEAQ    (DI)(DX*4), R8
	VMOVUPS (SP), Y0
	BASE_ROWS(UPDATE_BASE_ROW)
	JMP     testCovarianceRow

covariancePanel:
	VMOVUPS (SP)(AX*4), Y0
	MOVQ    AX, BX

covarianceRow:
	UPDATE_ROW((SP)(BX*4), (R8))
	ADDQ         $32, R8
	INCQ         BX

testCovarianceRow:
	CMPQ         BX, CX
	JLT          covarianceRow
	ADDQ         $8, AX
	CMPQ         AX, CX
	JLT          covariancePanel

	MOVB $1, ret+32(FP)
	VZEROUPPER
	RET

indefinite:
	MOVB $0, ret+32(FP)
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
