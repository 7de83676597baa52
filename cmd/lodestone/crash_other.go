//go:build !unix

package main

// abortOnCrash does nothing, because the runtime has no other exit code for a panic here.
func abortOnCrash() {}
