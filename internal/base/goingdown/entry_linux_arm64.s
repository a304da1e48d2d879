#include "textflag.h"

// entry is rt_sigprocmask(SIG_BLOCK, {SIGUSR2}, nil, 8), and then Go's own entry point.
TEXT goingdown·entry(SB), NOSPLIT|NOFRAME, $0-0
	MOVD $135, R8
	MOVD $0, R0
	MOVD $mask<>(SB), R1
	MOVD $0, R2
	MOVD $8, R3
	SVC
	JMP _rt0_arm64_linux(SB)

DATA mask<>(SB)/8, $(1<<11)
GLOBL mask<>(SB), RODATA|NOPTR, $8
