#include "go_asm.h"
#include "textflag.h"

// filter_kernels.go specifies each function. There is no fused multiply-add, because it rounds differently.

// LOAD_ROW points pointer at the first channel's number in the row of the base input at index.
#define LOAD_ROW(kind, index, pointer) \
	MOVQ (history_baseStarts+8*index)(AX), pointer; \
	ADDQ CX, pointer;                               \
	SHLQ $2, pointer;                               \
	ADDQ (history_series+kind*ring__size+ring_numbers)(AX), pointer

#define GATHER(a, b, c, d, result) \
	VMOVSS    (a)(CX*4), result;                \
	VINSERTPS $0x10, (b)(CX*4), result, result; \
	VINSERTPS $0x20, (c)(CX*4), result, result; \
	VINSERTPS $0x30, (d)(CX*4), result, result

// func predictBaseAVX(samples []filterSample, channels []boundedChannel, h *history, first int)
TEXT ·predictBaseAVX(SB), NOSPLIT, $0-64
	MOVQ samples_base+0(FP), DI
	MOVQ channels_base+24(FP), SI
	MOVQ h+48(FP), AX
	MOVQ first+56(FP), CX
	LOAD_ROW(const_deviationSeries, 0, BX)
	LOAD_ROW(const_changeSeries, 1, DX)
	LOAD_ROW(const_changeSeries, 2, R8)
	LOAD_ROW(const_changeSeries, 3, R9)
	LOAD_ROW(const_changeSeries, 4, R10)
	LOAD_ROW(const_changeSeries, 5, R11)
	LOAD_ROW(const_changeSeries, 6, R12)
	LOAD_ROW(const_changeSeries, 7, R13)
	XORQ CX, CX

channel:
	GATHER(BX, DX, R8, R9, X0)
	GATHER(R10, R11, R12, R13, X1)
	VMOVUPS   X0, filterSample_inputs(DI)
	VMOVUPS   X1, (filterSample_inputs+16)(DI)
	MOVQ      (boundedChannel_filter+filter_numbers)(SI), AX
	VMULPS    (AX), X0, X0
	VMULPS    16(AX), X1, X1
	VSHUFPS   $0x88, X1, X0, X2
	VSHUFPS   $0xdd, X1, X0, X0
	VADDPS    X2, X0, X0
	VMOVSHDUP X0, X1
	VADDPS    X1, X0, X0
	VMOVHLPS  X0, X0, X1
	VADDSS    X1, X0, X0
	VMOVSS    X0, filterSample_baseChange(DI)
	ADDQ      $filterSample__size, DI
	ADDQ      $boundedChannel__size, SI
	INCQ      CX
	CMPQ      CX, channels_len+32(FP)
	JLT       channel
	RET

// NEXT_SAMPLE takes the lowest bit of the mask R11. It sets SI to that sample of R12, DI to its
// weights, CX to its number of inputs and R8 to its covariance.
#define NEXT_SAMPLE \
	TZCNTL R11, SI;                       \
	LEAL   -1(R11), AX;                   \
	ANDL   AX, R11;                       \
	IMULQ  $filterSample__size, SI;       \
	ADDQ   R12, SI;                       \
	MOVQ   filterSample_filter(SI), AX;   \
	MOVQ   filter_numbers(AX), DI;        \
	MOVQ   (filter_extraInputs+8)(AX), CX; \
	ADDQ   $const_baseInputCount, CX;     \
	LEAQ   7(CX), AX;                     \
	ANDQ   $-8, AX;                       \
	LEAQ   (DI)(AX*4), R8

// BASE_ROWS unrolls the eight rows that every filter has. Afterwards AX is the panel's first
// input, BX the next row's input and R8 that row's address.
#define BASE_ROWS(STEP) \
	STEP(0); STEP(1); STEP(2); STEP(3); STEP(4); STEP(5); STEP(6); STEP(7); \
	ADDQ $256, R8; \
	XORL AX, AX;   \
	MOVL $8, BX

#define ADD_GAIN(input, row) \
	VBROADCASTSS input, Y1;   \
	VMULPS       row, Y1, Y1; \
	VADDPS       Y1, Y0, Y0

#define ADD_BASE_GAIN(index) ADD_GAIN((filterSample_inputs+4*index)(SI), (32*index)(R8))

// The vector at offset 28 - 4*i of elementMasks has all bits set in element i only.
DATA  elementMasks<>+28(SB)/4, $-1
GLOBL elementMasks<>(SB), RODATA|NOPTR, $64

// func computeGainsAVX(samples []filterSample, mask uint32)
// Y0 is a panel's part of the gain and Y7 of the inputs. Y2 accumulates leverage and Y3 squaredGain.
TEXT ·computeGainsAVX(SB), NOSPLIT, $0-28
	MOVQ samples_base+0(FP), R12
	MOVL mask+24(FP), R11
	LEAQ elementMasks<>(SB), R9

sample:
	NEXT_SAMPLE
	VXORPS  Y0, Y0, Y0
	VXORPS  Y2, Y2, Y2
	VXORPS  Y3, Y3, Y3
	VMOVUPS Y0, (filterSample_gain+32)(SI)
	VMOVUPS Y0, (filterSample_gain+64)(SI)
	VMOVUPS Y0, (filterSample_gain+96)(SI)
	VMOVUPS filterSample_inputs(SI), Y7
	BASE_ROWS(ADD_BASE_GAIN)
	MOVL    $8, R10
	JMP     testRow

panel:
	VMOVUPS filterSample_gain(SI)(AX*4), Y0
	VMOVUPS filterSample_inputs(SI)(AX*4), Y7
	MOVQ    AX, BX
	LEAQ    8(AX), R10

row:
	ADD_GAIN(filterSample_inputs(SI)(BX*4), (R8))
	CMPQ BX, R10
	JLT  nextRow

	// A vector load of a scalar store would stall, so the other elements get +0 added. None is -0.
	VMULPS     (R8), Y7, Y1
	VPERMILPS  $0xb1, Y1, Y4
	VADDPS     Y4, Y1, Y1
	VPERMILPS  $0x4e, Y1, Y4
	VADDPS     Y4, Y1, Y1
	VPERM2F128 $1, Y1, Y1, Y4
	VADDPS     Y4, Y1, Y1
	MOVL       BX, DX
	NOTL       DX
	ANDL       $7, DX
	VANDPS     (R9)(DX*4), Y1, Y1
	MOVL       BX, DX
	ANDL       $-8, DX
	VADDPS     filterSample_gain(SI)(DX*4), Y1, Y1
	VMOVUPS    Y1, filterSample_gain(SI)(DX*4)

nextRow:
	ADDQ $32, R8
	INCQ BX

testRow:
	CMPQ BX, CX
	JLT  row

	VMOVUPS Y0, filterSample_gain(SI)(AX*4)
	VMULPS  Y7, Y0, Y1
	VADDPS  Y1, Y2, Y2
	VMULPS  Y0, Y0, Y1
	VADDPS  Y1, Y3, Y3
	MOVQ    R10, AX
	CMPQ    AX, CX
	JLT     panel

	VSHUFPS      $0x88, Y3, Y2, Y0
	VSHUFPS      $0xdd, Y3, Y2, Y1
	VADDPS       Y1, Y0, Y0
	VMOVSHDUP    Y0, Y1
	VADDPS       Y1, Y0, Y0
	VEXTRACTF128 $1, Y0, X1
	VADDPS       X1, X0, X0
	VMOVSS       X0, filterSample_leverage(SI)
	VEXTRACTPS   $2, X0, filterSample_squaredGain(SI)
	TESTL        R11, R11
	JNE          sample
	VZEROUPPER
	RET

#define UPDATE_ROW(gain, row) \
	VBROADCASTSS gain, Y1;   \
	VMULPS       Y0, Y1, Y1; \
	VMOVUPS      row, Y2;    \
	VSUBPS       Y1, Y2, Y2; \
	VMULPS       Y6, Y2, Y2; \
	VMOVUPS      Y2, row

#define UPDATE_BASE_ROW(index) UPDATE_ROW((filterSample_gain+4*index)(SI), (32*index)(R8))

// func applyGainsAVX(samples []filterSample, mask uint32)
TEXT ·applyGainsAVX(SB), NOSPLIT, $0-28
	MOVQ samples_base+0(FP), R12
	MOVL mask+24(FP), R11

sample:
	NEXT_SAMPLE
	VBROADCASTSS filterSample_weightFactor(SI), Y4
	VBROADCASTSS filterSample_gainFactor(SI), Y5
	VBROADCASTSS (filterSample_observation+observation_growth)(SI), Y6
	XORL         AX, AX

weights:
	VMOVUPS filterSample_gain(SI)(AX*4), Y0
	VMULPS  Y4, Y0, Y1
	VADDPS  (DI)(AX*4), Y1, Y1
	VMOVUPS Y1, (DI)(AX*4)
	VMULPS  Y5, Y0, Y0
	VMOVUPS Y0, filterSample_gain(SI)(AX*4)
	ADDQ    $8, AX
	CMPQ    AX, CX
	JLT     weights
	VMOVUPS filterSample_gain(SI), Y0
	BASE_ROWS(UPDATE_BASE_ROW)
	JMP     testRow

panel:
	VMOVUPS filterSample_gain(SI)(AX*4), Y0
	MOVQ    AX, BX

row:
	UPDATE_ROW(filterSample_gain(SI)(BX*4), (R8))
	ADDQ $32, R8
	INCQ BX

testRow:
	CMPQ  BX, CX
	JLT   row
	ADDQ  $8, AX
	CMPQ  AX, CX
	JLT   panel
	TESTL R11, R11
	JNE   sample
	VZEROUPPER
	RET
