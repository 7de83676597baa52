#include "textflag.h"

// The kernel passes the signal's number in R0, which is also the first argument of a system call.
TEXT exitWithSignal<>(SB), NOSPLIT|NOFRAME, $0
	ADD  $128, R0
	MOVD $94, R8 // exit_group
	SVC
	RET

TEXT ·getExitHandler(SB), NOSPLIT, $0-8
	MOVD $exitWithSignal<>(SB), R0
	MOVD R0, ret+0(FP)
	RET
