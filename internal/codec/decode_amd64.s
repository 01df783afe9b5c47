#include "go_asm.h"
#include "textflag.h"

// This is codeBoundedSample for a decoder's regular samples, with the same IEEE 754 operations in
// the same order. Each section names the Go function that specifies it. A sample writes no state
// before its last branch to exit, where Go takes it over.
//
// R8  lane     CX  channel's index     R9   coder.low        X8   mixer's weights and bias
// SI  channel  R13 class               R10  coder.width      X9   mixer.surprise
// DI  sample   R14 constants           R11  coder.position   X10  zeros
// X0  scale    X2  features, then 1    X4   change           X5   prediction, then estimate
// X6  value    X7  innovation          X11  magnitude        R12  checksum

#define CODER(field) (lane_coder+field)(R8)
#define MIXER(field) (lane_mixer+field)(R8)
#define FILTER(field) (boundedChannel_filter+field)(SI)
#define SCALE(field) (boundedChannel_scale+field)(SI)
#define RING(kind, field) (lane_history+history_series+kind*ring__size+field)(R8)

// DIGIT_MODEL requires that R15 is class*digitModelCount.
#define DIGIT_MODEL(digit) (lane_residuals+residualModel_exceeds+4*digit)(R8)(R15*4)

// LOAD_CURRENT_ROW keeps the address of a series' current row in the stack frame.
#define LOAD_CURRENT_ROW(kind) \
	MOVL RING(kind, ring_start), AX;   \
	SHLQ $2, AX;                       \
	ADDQ RING(kind, ring_numbers), AX; \
	MOVQ AX, (8*kind)(SP)

#define RECORD(kind, number) \
	MOVQ   (8*kind)(SP), AX; \
	VMOVSS number, (AX)(CX*4)

// FLUSH_TO_ZERO leaves the absolute value in X1.
#define FLUSH_TO_ZERO(number) \
	VANDPS decodeConstantTable_absoluteMask(R14), number, X1; \
	VCMPSS $5, decodeConstantTable_minNumber(R14), X1, X3;    \
	VANDPS X3, number, number

// SPLIT sets the width to that of a false bit and AX to that of a true one. The carry flag is set if the bit is false.
#define SPLIT(model) \
	MOVWLZX 2+model, AX;                \
	XORL    $0x8000, AX;                \
	ORL     $1, AX;                     \
	IMULQ   R10, AX;                    \
	SHRQ    $const_probabilityBits, AX; \
	SUBL    AX, R10;                    \
	CMPL    R9, R10

// NORMALIZE continues at label done. SHIFT_BYTE is its rare branch, at label shift.
#define NORMALIZE(shift, done) \
done:                               \
	CMPL R10, $const_minRangeWidth; \
	JCS  shift

#define SHIFT_BYTE(shift, done) \
shift:                                     \
	SHLL $8, R10;                          \
	SHLL $8, R9;                           \
	MOVQ R11, AX;                          \
	INCQ R11;                              \
	SUBQ CODER(rangeCoder_data+8), AX;     \
	CMPQ AX, $const_windowBytes;           \
	JGE  exit;                             \
	JCS  done;                             \
	MOVQ CODER(rangeCoder_data), AX;       \
	MOVB -1(AX)(R11*1), R9;                \
	JMP  done

// ADAPT is the second half of codeFlag.
#define ADAPT(model, target) \
	MOVLQSX model, AX;               \
	MOVL    AX, BX;                  \
	SARQ    $const_countBits, AX;    \
	ANDL    $const_maxCount, BX;     \
	LEAQ    ·adaptationRates(SB), DX; \
	MOVL    (DX)(BX*4), DX;          \
	NEGQ    AX;                      \
	ADDQ    $(target), AX;           \
	IMULQ   DX, AX;                  \
	SARQ    $16, AX;                 \
	SHLL    $const_countBits, AX;    \
	CMPL    BX, $const_maxCount;     \
	ADCL    AX, model

// func decodeRegularAVX(l *lane, group *channelGroup, row *sampleRow, index, end int, constants *decodeConstantTable) int
TEXT ·decodeRegularAVX(SB), NOSPLIT, $24-56
	MOVQ    l+0(FP), R8
	MOVQ    index+24(FP), CX
	MOVQ    constants+40(FP), R14
	IMUL3Q  $boundedChannel__size, CX, SI
	ADDQ    lane_bounded(R8), SI
	MOVL    CX, DI
	ANDL    $(const_groupSize-1), DI
	IMULQ   $filterSample__size, DI
	ADDQ    group+8(FP), DI
	ADDQ    $channelGroup_samples, DI
	MOVL    CODER(rangeCoder_low), R9
	MOVL    CODER(rangeCoder_width), R10
	MOVQ    CODER(rangeCoder_position), R11
	MOVQ    lane_checksum(R8), R12
	VMOVUPS MIXER(scaleMixer_weights), X8
	VMOVSS  MIXER(scaleMixer_surprise), X9
	VXORPS  X10, X10, X10
	LOAD_CURRENT_ROW(const_changeSeries)
	LOAD_CURRENT_ROW(const_deviationSeries)
	LOAD_CURRENT_ROW(const_innovationSeries)

channel:
	MOVQ    row+16(FP), AX
	MOVQ    sampleRow_qualities(AX), AX
	MOVWLZX boundedChannel_index(SI), BX
	CMPB    (AX)(BX*1), $const_goodQuality
	JNE     exit
	MOVBLZX boundedChannel_hasEstimate(SI), AX
	CMPB    AX, boundedChannel_hasGuards(SI)
	JLS     exit

	// scaleMixer.predictClass. The features of class 0 are not used.
	VBLENDPS   $7, SCALE(scale_fast), X10, X0
	VMOVSS     SCALE(scale_medium), X1
	VADDSS     SCALE(scale_slow), X1, X3
	XORL       R13, R13
	VMOVSS     decodeConstantTable_idleMagnitude(R14), X2
	VUCOMISS   X3, X2
	JHI        predict
	VPERMILPS  $0x58, X0, X2 // fast, slow, medium, medium
	VMULSS     decodeConstantTable_fastFloorShare(R14), X1, X1
	VADDSS     X1, X2, X2
	VADDPS     decodeConstantTable_featureFloors(R14), X2, X2
	VPSUBD     decodeConstantTable_exponentBias(R14), X2, X2
	VCVTDQ2PS  X2, X2
	VMULPS     decodeConstantTable_log2Scale(R14), X2, X2
	VPERMILPS  $0xff, X2, X3
	VSUBPS     X3, X2, X2
	VBLENDPS   $8, decodeConstantTable_one(R14), X2, X2
	VINSERTPS  $0x20, X9, X2, X2
	VMULPS     X8, X2, X1
	VPERMILPS  $3, X8, X4
	VADDSS     X4, X3, X3
	VMOVHLPS   X1, X1, X4
	VADDSS     X4, X3, X3
	VMOVSHDUP  X1, X4
	VADDSS     X4, X1, X1
	VADDSS     X1, X3, X3
	VADDSS     decodeConstantTable_classOffset(R14), X3, X3
	VMULSS     decodeConstantTable_classesPerOctave(R14), X3, X3
	VMAXSS     X10, X3, X3 // 0 for a NaN
	VCVTTSS2SI X3, R13
	CMPL       R13, $const_directClassCount
	JCC        exit

predict:
	// filter.predict
	VXORPS  X4, X4, X4
	VMOVSD  boundedChannel_estimate(SI), X5
	CMPB    boundedChannel_isFiltering(SI), $0
	JEQ     residual
	VMOVSS  filterSample_baseChange(DI), X4
	MOVQ    FILTER(filter_extraInputs+8), AX
	ADDL    $7, AX
	ANDL    $-8, AX
	JEQ     checkChange
	VMOVUPS X10, filterSample_inputs(DI)(AX*4)
	VMOVUPS X10, (filterSample_inputs+16)(DI)(AX*4)
	XORL    R15, R15

extraInput:
	// history.getNumber
	MOVQ    FILTER(filter_extraInputs), BX
	MOVBLZX input_series(BX)(R15*input__size), DX
	MOVBLZX input_lag(BX)(R15*input__size), AX
	MOVWLZX input_channel(BX)(R15*input__size), BX
	IMULQ   $ring__size, DX
	LEAQ    (lane_history+history_series)(R8)(DX*1), DX
	SHLL    $2, BX
	ADDQ    ring_numbers(DX), BX
	IMULL   ring_width(DX), AX
	NEGL    AX
	ADDL    ring_start(DX), AX
	MOVL    (ring_numbers+8)(DX), DX
	LEAL    (AX)(DX*1), DX
	CMOVLMI DX, AX
	VMOVSS  (BX)(AX*4), X1
	VMOVSS  X1, (filterSample_inputs+4*const_baseInputCount)(DI)(R15*4)
	MOVQ    FILTER(filter_numbers), AX
	VMULSS  (4*const_baseInputCount)(AX)(R15*4), X1, X1
	VADDSS  X1, X4, X4
	INCL    R15
	CMPQ    R15, FILTER(filter_extraInputs+8)
	JLT     extraInput

checkChange:
	FLUSH_TO_ZERO(X4)
	VMOVSS    decodeConstantTable_maxChange(R14), X3
	VUCOMISS  X1, X3
	JCS       exit
	VCVTSS2SD X4, X4, X1
	VMULSD    boundedChannel_unit(SI), X1, X1
	VADDSD    X1, X5, X5

residual:
	// residualModel.codeResidual. A value minus itself is NaN unless it is finite.
	LEAL     (R13*const_digitModelCount), R15
	SPLIT(DIGIT_MODEL(0))
	JCC      correction
	NORMALIZE(shiftAfterZero, afterZero)
	VMOVAPD  X5, X6
	VSUBSD   X6, X6, X1
	VUCOMISD X1, X1
	JPS      exit
	ADAPT(DIGIT_MODEL(0), -const_half)

	// lane.learnResidual. From here R15 is the distribution, and R13 is 1 if the filter learns.
	VXORPS       X7, X7, X7
	VXORPS       X11, X11, X11
	TESTL        R13, R13
	JEQ          updateScale
	IMUL3L       $distribution__size, R13, AX
	LEAQ         ·distributions(SB), R15
	ADDQ         AX, R15
	VBROADCASTSS distribution_gradients(R15), X1
	CMPL         R13, $const_minLearningClass
	SETCC        R13

updateMixer:
	// scaleMixer.update, with the gradient in X1
	VMULPS decodeConstantTable_mixerRate(R14), X1, X3
	VMULPS X2, X3, X3
	VADDPS X3, X8, X8
	VMULSS MIXER(scaleMixer_surpriseDecay), X9, X9
	VMULSS MIXER(scaleMixer_surpriseGain), X1, X1
	VADDSS X1, X9, X9
	CMPB   boundedChannel_isFiltering(SI), $0
	JEQ    updateScale

	// filter.prepareUpdate. It has no branch on R13, which would often be mispredicted.
	LEAQ     boundedChannel_filter(SI), AX
	MOVQ     AX, filterSample_filter(DI)
	VMOVSS   distribution_errorScale(R15), X1
	VMULSS   boundedChannel_stepInUnits(SI), X1, X1
	VMULSS   X1, X1, X3
	VMOVSS   distribution_information(R15), X2
	VMOVSS   X7, (filterSample_observation+observation_predictionError)(DI)
	VMOVSS   X3, (filterSample_observation+observation_variance)(DI)
	VMOVSS   X2, (filterSample_observation+observation_information)(DI)
	VMOVSS   FILTER(filter_errorScale), X12
	VMULSS   decodeConstantTable_regimeChangeRatio(R14), X12, X3
	VUCOMISS X3, X1
	JHI      regimeChange
	VMULSS   decodeConstantTable_forgettingRate(R14), X2, X2
	VADDSS   decodeConstantTable_one(R14), X2, X2
	VSUBSS   X12, X1, X1
	VMULSS   decodeConstantTable_errorScaleRate(R14), X1, X1

storeErrorScale:
	VMOVSS  X2, (filterSample_observation+observation_growth)(DI)
	VADDSS  X1, X12, X1
	VMOVD   X1, AX
	TESTL   R13, R13
	CMOVLEQ FILTER(filter_errorScale), AX
	MOVL    AX, FILTER(filter_errorScale)
	ROLW    CX, R13 // 16 bits: groupSize
	MOVQ    group+8(FP), AX
	ORW     R13, channelGroup_updateMask(AX)

updateScale:
	// scale.update
	MOVBLZX    SCALE(scale_sampleCount), AX
	CMPL       AX, $const_maxScaleSampleCount
	ADCB       $0, SCALE(scale_sampleCount)
	SHLL       $4, AX
	LEAQ       ·scaleRates(SB), BX
	VADDPS     decodeConstantTable_minMagnitude(R14), X11, X1
	VSUBPS     X0, X1, X1
	VMULPS     (BX)(AX*1), X1, X1
	VADDPS     X1, X0, X0
	VMOVQ      X0, SCALE(scale_fast)
	VEXTRACTPS $2, X0, SCALE(scale_slow)

	// history.record
	VADDSS X7, X4, X4
	RECORD(const_changeSeries, X4)
	RECORD(const_innovationSeries, X7)
	VMOVSS filterSample_inputs(DI), X0
	VMULSS decodeConstantTable_deviationDecay(R14), X0, X0
	VMULSS decodeConstantTable_deviationGain(R14), X4, X4
	VADDSS X4, X0, X0
	FLUSH_TO_ZERO(X0)
	RECORD(const_deviationSeries, X0)

	// lane.codeBoundedSample
	VMOVSD  X5, boundedChannel_estimate(SI)
	MOVB    $0, boundedChannel_wasEscape(SI)
	MOVQ    R9, CODER(rangeCoder_low)
	MOVL    R10, CODER(rangeCoder_width)
	MOVQ    R11, CODER(rangeCoder_position)
	MOVQ    row+16(FP), R13
	MOVWLZX boundedChannel_index(SI), BX
	MOVQ    $const_checksumFactor, R15
	VMOVQ   X6, AX
	MOVQ    sampleRow_values(R13), DX
	MOVQ    AX, (DX)(BX*8)
	XORQ    AX, R12
	IMULQ   R15, R12
	ROLQ    $const_checksumRotation, R12
	MOVQ    boundedChannel_bound(SI), AX
	MOVQ    sampleRow_bounds(R13), DX
	MOVQ    AX, (DX)(BX*8)
	ADDQ    $const_goodQuality, AX
	XORQ    AX, R12
	IMULQ   R15, R12
	ROLQ    $const_checksumRotation, R12

	ADDQ $boundedChannel__size, SI
	ADDQ $filterSample__size, DI
	INCQ CX
	CMPQ CX, end+32(FP)
	JLT  channel

exit:
	MOVQ    R12, lane_checksum(R8)
	VMOVUPS X8, MIXER(scaleMixer_weights)
	VMOVSS  X9, MIXER(scaleMixer_surprise)
	MOVQ    CX, ret+48(FP)
	RET

correction:
	// The rest of codeResidual: the second digit, then the sign, which X3 holds as ±1.
	CMPB      boundedChannel_isFiltering(SI), $0
	JEQ       exit
	TESTL     R13, R13
	JEQ       exit
	SUBL      R10, R9
	MOVL      AX, R10
	NORMALIZE(shiftAfterFirstDigit, afterFirstDigit)
	SPLIT(DIGIT_MODEL(1))
	JCC       exit
	NORMALIZE(shiftAfterSecondDigit, afterSecondDigit)
	MOVL      R10, AX
	SHRL      $1, AX
	SUBL      AX, R10
	MOVL      R9, BX
	SUBL      R10, BX
	CMOVLCC   BX, R9
	CMOVLCC   AX, R10
	MOVL      $-1, DX
	MOVL      $1, AX
	CMOVLCS   AX, DX
	NORMALIZE(shiftAfterSign, afterSign)
	VCVTSI2SSL DX, X10, X3
	VCVTSI2SDL DX, X10, X6
	VMULSD    boundedChannel_step(SI), X6, X6
	VADDSD    X6, X5, X6
	VSUBSD    X6, X6, X1
	VUCOMISD  X1, X1
	JPS       exit
	ADAPT(DIGIT_MODEL(0), const_half-1)
	ADAPT(DIGIT_MODEL(1), -const_half)
	INCQ      lane_correctionCount(R8)

	// lane.learnResidual
	IMUL3L       $distribution__size, R13, AX
	LEAQ         ·distributions(SB), R15
	ADDQ         AX, R15
	VMOVUPS      decodeConstantTable_one(R14), X11
	VSUBSS       distribution_shrinkage(R15), X11, X1
	VMULSS       X3, X1, X1
	VMULSS       boundedChannel_stepInUnits(SI), X1, X7
	VCVTSS2SD    X1, X1, X1
	VMULSD       boundedChannel_step(SI), X1, X1
	VADDSD       X1, X5, X5
	VBROADCASTSS (distribution_gradients+4)(R15), X1
	MOVL         $1, R13
	JMP          updateMixer

regimeChange:
	VMOVSS decodeConstantTable_regimeGrowth(R14), X2
	VMULSS decodeConstantTable_regimeScaleGrowth(R14), X12, X12
	VMULSS decodeConstantTable_regimeScaleGain(R14), X1, X1
	JMP    storeErrorScale

	SHIFT_BYTE(shiftAfterZero, afterZero)
	SHIFT_BYTE(shiftAfterFirstDigit, afterFirstDigit)
	SHIFT_BYTE(shiftAfterSecondDigit, afterSecondDigit)
	SHIFT_BYTE(shiftAfterSign, afterSign)
