#include "textflag.h"

// func loadBytes(start unsafe.Pointer, length uintptr)
TEXT ·loadBytes(SB), NOSPLIT, $0-16
	MOVQ start+0(FP), SI
	MOVQ length+8(FP), CX
	ADDQ SI, CX
	ANDQ $-64, SI

loop:
	PREFETCHT0 (SI)
	ADDQ       $64, SI
	CMPQ       SI, CX
	JCS        loop
	RET
