// These perform the IEEE 754 operations of kalman.go, in the same order.

#include "go_asm.h"
#include "textflag.h"

#define REQUIRE_AVX(generic) \
	CMPB ·hasAVX(SB), $0; \
	JNE  2(PC);           \
	JMP  generic(SB)

// ADD_ROW adds a row of the covariance, times its element of x, to sum.
#define ADD_ROW(row, sum) \
	VBROADCASTSS (4*row)(SI), Y2; \
	VMULPS (gaussian_covariance+32*row)(DI), Y2, Y2; \
	VADDPS Y2, sum, sum

// func project(state *gaussian, x *numeric.Vector, out *projection)
TEXT ·project(SB), NOSPLIT, $0-24
	REQUIRE_AVX(·projectGeneric)
	MOVQ   state+0(FP), DI
	MOVQ   x+8(FP), SI
	MOVQ   out+16(FP), DX
	VXORPS Y0, Y0, Y0
	VXORPS Y1, Y1, Y1
	VXORPS Y4, Y4, Y4
	ADD_ROW(0, Y0)
	ADD_ROW(1, Y1)
	ADD_ROW(2, Y0)
	ADD_ROW(3, Y1)
	ADD_ROW(4, Y0)
	ADD_ROW(5, Y1)
	ADD_ROW(6, Y0)
	ADD_ROW(7, Y1)
	VADDPS  Y1, Y0, Y0
	VMOVUPS Y0, projection_gain(DX)
	VMOVUPS (SI), Y3
	VMULPS  gaussian_mean(DI), Y3, Y1
	VMULPS  Y0, Y0, Y2
	VMULPS  Y0, Y3, Y0

	// Adding 0 turns -0 into 0, as the sums of numeric.DotProductGeneric do.
	VADDPS       Y4, Y1, Y1
	VADDPS       Y4, Y0, Y0
	VHADDPS      Y0, Y1, Y0
	VHADDPS      Y2, Y2, Y2
	VHADDPS      Y2, Y0, Y0
	VEXTRACTF128 $1, Y0, X1
	VADDPS       X1, X0, X0
	VMOVQ        X0, projection_mean(DX)
	VEXTRACTPS   $2, X0, projection_squaredGain(DX)
	VZEROUPPER
	RET

// UPDATE_ROW expects the gain in Y0, the shrinkage in Y2 and the growth in Y3.
#define UPDATE_ROW(row) \
	VBROADCASTSS (4*row)(SI), Y4; \
	VMULPS Y0, Y4, Y4; \
	VMULPS Y2, Y4, Y4; \
	VMOVUPS (gaussian_covariance+32*row)(DI), Y5; \
	VSUBPS Y4, Y5, Y5; \
	VMULPS Y3, Y5, Y5; \
	VMOVUPS Y5, (gaussian_covariance+32*row)(DI)

// func update(state *gaussian, gain *numeric.Vector, step, shrinkage, growth float32)
TEXT ·update(SB), NOSPLIT, $0-28
	REQUIRE_AVX(·updateGeneric)
	MOVQ         state+0(FP), DI
	MOVQ         gain+8(FP), SI
	VMOVUPS      (SI), Y0
	VBROADCASTSS step+16(FP), Y1
	VBROADCASTSS shrinkage+20(FP), Y2
	VBROADCASTSS growth+24(FP), Y3
	VMULPS       Y0, Y1, Y1
	VADDPS       gaussian_mean(DI), Y1, Y1
	VMOVUPS      Y1, gaussian_mean(DI)
	UPDATE_ROW(0)
	UPDATE_ROW(1)
	UPDATE_ROW(2)
	UPDATE_ROW(3)
	UPDATE_ROW(4)
	UPDATE_ROW(5)
	UPDATE_ROW(6)
	UPDATE_ROW(7)
	VZEROUPPER
	RET

DATA  maxLoading<>(SB)/4, $((127+const_maxLoadingBits)<<23)
GLOBL maxLoading<>(SB), RODATA|NOPTR, $4

// func adaptLoadings(state *gaussian, loadings, gain *numeric.Vector, step, rate float32)
TEXT ·adaptLoadings(SB), NOSPLIT, $0-32
	REQUIRE_AVX(·adaptLoadingsGeneric)
	MOVQ         state+0(FP), DI
	MOVQ         loadings+8(FP), DX
	MOVQ         gain+16(FP), SI
	VBROADCASTSS step+24(FP), Y0
	VBROADCASTSS rate+28(FP), Y1
	VBROADCASTSS maxLoading<>(SB), Y2
	VMULPS       gaussian_mean(DI), Y0, Y0
	VMULPS       (SI), Y1, Y1
	VSUBPS       Y1, Y0, Y0
	VADDPS       (DX), Y0, Y0
	VXORPS       Y1, Y1, Y1
	VSUBPS       Y0, Y1, Y1
	VMAXPS       Y0, Y1, Y1
	VCMPPS       $1, Y2, Y1, Y1 // less than, and false for NaN
	VANDPS       Y1, Y0, Y0
	VMOVUPS      Y0, (DX)
	VZEROUPPER
	RET
