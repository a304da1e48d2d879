#include "textflag.h"

// entry is rt_sigprocmask(SIG_BLOCK, {SIGUSR2}, nil, 8), and then Go's own entry point.
TEXT goingdown·entry(SB), NOSPLIT|NOFRAME, $0-0
	MOVL $14, AX
	MOVL $0, DI
	LEAQ mask<>(SB), SI
	MOVL $0, DX
	MOVL $8, R10
	SYSCALL
	JMP _rt0_amd64_linux(SB)

DATA mask<>(SB)/8, $(1<<11)
GLOBL mask<>(SB), RODATA|NOPTR, $8
