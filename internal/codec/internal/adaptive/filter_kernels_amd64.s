#include "go_asm.h"
#include "textflag.h"

// filter_kernels.go specifies each function. There is no fused multiply-add, because it rounds differently.

// LOAD_ROW points pointer at the first channel's number in row. CX is the address of that number in row 0.
#define LOAD_ROW(row, pointer) \
	IMUL3Q $(4*(row)), history_width(AX), pointer; \
	ADDQ   CX, pointer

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
	SHLQ $2, CX
	ADDQ history_numbers(AX), CX
	LOAD_ROW(const_deviationRow+1, BX)
	LOAD_ROW(const_changeRow+1, DX)
	LOAD_ROW(const_changeRow+2, R8)
	LOAD_ROW(const_changeRow+3, R9)
	LOAD_ROW(const_changeRow+4, R10)
	LOAD_ROW(const_changeRow+5, R11)
	LOAD_ROW(const_changeRow+6, R12)
	LOAD_ROW(const_changeRow+7, R13)
	XORQ CX, CX
	VXORPS Y3, Y3, Y3

channel:
	GATHER(BX, DX, R8, R9, X0)
	GATHER(R10, R11, R12, R13, X1)
	VMOVUPS   X0, filterSample_inputs(DI)
	VMOVUPS   X1, (filterSample_inputs+16)(DI)
	VMOVUPS   Y3, (filterSample_inputs+32)(DI)
	VMOVUPS   Y3, (filterSample_inputs+64)(DI)
	VMOVUPS   Y3, (filterSample_inputs+96)(DI)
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
	VZEROUPPER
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

// ROW is the vector at index in a row of the covariance. Each row in a block of eight has block+1 vectors.
#define ROW(block, row, index) (32*((block+1)*(4*block+row)+index))(R8)

#define EXIT_AT(inputCount, exit) \
	CMPL CX, $(inputCount); \
	JLE  exit

// Every filter has the base rows. The others are unrolled too, so that the CPU mispredicts only the jump to exit.
#define BASE_ROWS(STEP, exit) \
	STEP(0, 0); STEP(0, 1); STEP(0, 2); STEP(0, 3); \
	STEP(0, 4); STEP(0, 5); STEP(0, 6); STEP(0, 7); \
	EXIT_AT(8, exit)

#define EXTRA_ROWS(STEP, block, exit) \
	STEP(block, 0); EXIT_AT(8*block+1, exit); \
	STEP(block, 1); EXIT_AT(8*block+2, exit); \
	STEP(block, 2); EXIT_AT(8*block+3, exit); \
	STEP(block, 3); EXIT_AT(8*block+4, exit); \
	STEP(block, 4); EXIT_AT(8*block+5, exit); \
	STEP(block, 5); EXIT_AT(8*block+6, exit); \
	STEP(block, 6); EXIT_AT(8*block+7, exit); \
	STEP(block, 7); EXIT_AT(8*block+8, exit)

// ADD_DOTS adds to gain the dot products of the inputs and the rows of block, over their vectors at index. Y6 to Y9
// and Y10 to Y13 are four rows each. Elements without a row get +0 added, and none of them is -0.
#define ADD_DOTS(block, index, gain, sumHigh, sumLow) \
	VMOVUPS    (filterSample_inputs+32*index)(SI), Y4;                     \
	VXORPS     Y7, Y7, Y7; VXORPS Y8, Y8, Y8;                              \
	VXORPS     Y9, Y9, Y9; VXORPS Y10, Y10, Y10;                           \
	VMULPS     ROW(block, 0, index), Y4, Y6; EXIT_AT(8*block+1, sumLow);   \
	VMULPS     ROW(block, 1, index), Y4, Y7; EXIT_AT(8*block+2, sumLow);   \
	VMULPS     ROW(block, 2, index), Y4, Y8; EXIT_AT(8*block+3, sumLow);   \
	VMULPS     ROW(block, 3, index), Y4, Y9; EXIT_AT(8*block+4, sumLow);   \
	VXORPS     Y11, Y11, Y11; VXORPS Y12, Y12, Y12; VXORPS Y13, Y13, Y13;  \
	VMULPS     ROW(block, 4, index), Y4, Y10; EXIT_AT(8*block+5, sumHigh); \
	VMULPS     ROW(block, 5, index), Y4, Y11; EXIT_AT(8*block+6, sumHigh); \
	VMULPS     ROW(block, 6, index), Y4, Y12; EXIT_AT(8*block+7, sumHigh); \
	VMULPS     ROW(block, 7, index), Y4, Y13;                              \
sumHigh:                                                                   \
	VHADDPS    Y11, Y10, Y10;                                              \
	VHADDPS    Y13, Y12, Y12;                                              \
	VHADDPS    Y12, Y10, Y10;                                              \
sumLow:                                                                    \
	VHADDPS    Y7, Y6, Y6;                                                 \
	VHADDPS    Y9, Y8, Y8;                                                 \
	VHADDPS    Y8, Y6, Y6;                                                 \
	VPERM2F128 $0x21, Y10, Y6, Y7;                                         \
	VBLENDPS   $0xf0, Y10, Y6, Y6;                                         \
	VADDPS     Y7, Y6, Y6;                                                 \
	VADDPS     Y6, gain, gain

#define ADD_GAIN(block, row, index, gain) \
	VMULPS ROW(block, row, index), Y4, Y5; \
	VADDPS Y5, gain, gain

#define ADD_GAIN_1(block, row) \
	VBROADCASTSS (filterSample_inputs+4*(8*block+row))(SI), Y4; \
	ADD_GAIN(block, row, 0, Y0)

#define ADD_GAIN_2(block, row) ADD_GAIN_1(block, row); ADD_GAIN(block, row, 1, Y1)
#define ADD_GAIN_3(block, row) ADD_GAIN_2(block, row); ADD_GAIN(block, row, 2, Y2)
#define ADD_GAIN_4(block, row) ADD_GAIN_3(block, row); ADD_GAIN(block, row, 3, Y3)

// STORE_GAIN accumulates leverage in Y6 and squaredGain in Y7.
#define STORE_GAIN(index, gain) \
	VMOVUPS gain, (filterSample_gain+32*index)(SI);       \
	VMULPS  (filterSample_inputs+32*index)(SI), gain, Y4; \
	VMULPS  gain, gain, Y5;                               \
	VADDPS  Y4, Y6, Y6;                                   \
	VADDPS  Y5, Y7, Y7

// func computeGainsAVX(samples []filterSample, mask uint32)
// Y0 to Y3 are the gain.
TEXT ·computeGainsAVX(SB), NOSPLIT, $0-28
	MOVQ samples_base+0(FP), R12
	MOVL mask+24(FP), R11

sample:
	NEXT_SAMPLE
	VXORPS Y0, Y0, Y0
	BASE_ROWS(ADD_GAIN_1, store)
	VXORPS Y1, Y1, Y1
	ADD_DOTS(1, 0, Y1, sumHigh10, sumLow10)
	EXTRA_ROWS(ADD_GAIN_2, 1, store)
	VXORPS Y2, Y2, Y2
	ADD_DOTS(2, 0, Y2, sumHigh20, sumLow20)
	ADD_DOTS(2, 1, Y2, sumHigh21, sumLow21)
	EXTRA_ROWS(ADD_GAIN_3, 2, store)
	VXORPS Y3, Y3, Y3
	ADD_DOTS(3, 0, Y3, sumHigh30, sumLow30)
	ADD_DOTS(3, 1, Y3, sumHigh31, sumLow31)
	ADD_DOTS(3, 2, Y3, sumHigh32, sumLow32)
	EXTRA_ROWS(ADD_GAIN_4, 3, store)

store:
	VXORPS Y6, Y6, Y6
	VXORPS Y7, Y7, Y7
	STORE_GAIN(0, Y0); EXIT_AT(8, sum)
	STORE_GAIN(1, Y1); EXIT_AT(16, sum)
	STORE_GAIN(2, Y2); EXIT_AT(24, sum)
	STORE_GAIN(3, Y3)

sum:
	VSHUFPS      $0x88, Y7, Y6, Y0
	VSHUFPS      $0xdd, Y7, Y6, Y1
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

// UPDATE_WEIGHTS expects weightFactor in Y6, gainFactor in Y7 and -0 in Y9. It scales the gain's vector at index, and
// leaves that in negatedGain too.
#define UPDATE_WEIGHTS(index, negatedGain) \
	VMOVUPS (filterSample_gain+32*index)(SI), Y4; \
	VMULPS  Y6, Y4, Y5;                           \
	VADDPS  (32*index)(DI), Y5, Y5;               \
	VMOVUPS Y5, (32*index)(DI);                   \
	VMULPS  Y7, Y4, Y4;                           \
	VMOVUPS Y4, (filterSample_gain+32*index)(SI); \
	VXORPS  Y9, Y4, negatedGain

// UPDATE_ROW expects the growth in Y8.
#define UPDATE_ROW(block, row, index, negatedGain) \
	VMULPS  negatedGain, Y4, Y5;            \
	VADDPS  ROW(block, row, index), Y5, Y5; \
	VMULPS  Y8, Y5, Y5;                     \
	VMOVUPS Y5, ROW(block, row, index)

#define UPDATE_ROW_1(block, row) \
	VBROADCASTSS (filterSample_gain+4*(8*block+row))(SI), Y4; \
	UPDATE_ROW(block, row, 0, Y0)

#define UPDATE_ROW_2(block, row) UPDATE_ROW_1(block, row); UPDATE_ROW(block, row, 1, Y1)
#define UPDATE_ROW_3(block, row) UPDATE_ROW_2(block, row); UPDATE_ROW(block, row, 2, Y2)
#define UPDATE_ROW_4(block, row) UPDATE_ROW_3(block, row); UPDATE_ROW(block, row, 3, Y3)

DATA  signMask<>(SB)/4, $0x80000000
GLOBL signMask<>(SB), RODATA|NOPTR, $4

// func applyGainsAVX(samples []filterSample, mask uint32)
TEXT ·applyGainsAVX(SB), NOSPLIT, $0-28
	MOVQ         samples_base+0(FP), R12
	MOVL         mask+24(FP), R11
	VBROADCASTSS signMask<>(SB), Y9

sample:
	NEXT_SAMPLE
	VBROADCASTSS filterSample_weightFactor(SI), Y6
	VBROADCASTSS filterSample_gainFactor(SI), Y7
	VBROADCASTSS (filterSample_observation+observation_growth)(SI), Y8
	UPDATE_WEIGHTS(0, Y0)
	BASE_ROWS(UPDATE_ROW_1, next)
	UPDATE_WEIGHTS(1, Y1)
	EXTRA_ROWS(UPDATE_ROW_2, 1, next)
	UPDATE_WEIGHTS(2, Y2)
	EXTRA_ROWS(UPDATE_ROW_3, 2, next)
	UPDATE_WEIGHTS(3, Y3)
	EXTRA_ROWS(UPDATE_ROW_4, 3, next)

next:
	TESTL R11, R11
	JNE   sample
	VZEROUPPER
	RET
