#include "textflag.h"

// The kernel passes the signal's number in DI, which is also the first argument of a system call.
TEXT exitWithSignal<>(SB), NOSPLIT|NOFRAME, $0
	ADDL $128, DI
	MOVL $231, AX // exit_group
	SYSCALL
	RET

TEXT ·getExitHandler(SB), NOSPLIT, $0-8
	LEAQ exitWithSignal<>(SB), AX
	MOVQ AX, ret+0(FP)
	RET
