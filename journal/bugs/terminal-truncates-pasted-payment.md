# terminal-truncates-pasted-payment

An independent tester, a model, pasted a payment of 8 coins at the prompt of `receive -`, and a backup at that of `restore -`. Both exited with 7, and called the intact text truncated. 23ae138 has the bug too.

**Cause.** Linux keeps 4,095 bytes of a line in canonical mode. `send` knew that, but wrapped only a payment that it printed to a terminal.

**Fix.** The prompt reads in raw mode until Ctrl-D. `term.Terminal` was no help, since it has the same line limit.

**What failed.** The first version read single bytes, to leave later input for the next prompt. A second tester pressed Ctrl-D twice, and the second became part of the passphrase (`paste-leaves-ctrl-d-in-passphrase`).

**Typed-ahead answers** (`paste-discards-typed-ahead-passphrase`). A third tester wrote a passphrase together with the Ctrl-D, and the second version discarded it.
Leaving that input in the terminal does not help: in raw mode its Enter has become no line end. So the paste's reader now stays with the command, and a later passphrase prompt reads from it in raw mode too.
That prompt knows Backspace, Ctrl-U and Ctrl-C, and ignores Ctrl-D. A command without a paste keeps the terminal's own line editing.

**Cost.** The text is not echoed and cannot be edited. Ctrl-C ends the command with 130 but sends no signal, and Ctrl-Z, Ctrl-S and Ctrl-Q become part of the text. After SIGKILL, SIGHUP or SIGQUIT the terminal stays raw.

**Limit.** Text that arrives before the prompt is still truncated by the terminal.

**Tests.** The scripts, and `TestReadPasteReadsLongLinesAndRestoresTheTerminal`.
