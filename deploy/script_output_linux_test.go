package deploy_test

import "testing"

// The shell that starts a unit holds the script's output until it gets a core, which can take seconds.
func TestScriptReturnsWhileItsChildHoldsTheOutput(t *testing.T) {
	f := &testFleet{t: t, root: t.TempDir()}
	output := f.runScript(0, "mkfifo release; timeout 120 cat release & echo started")
	f.runScript(0, "echo >release")
	requireSubstring(t, output, "started")
}
