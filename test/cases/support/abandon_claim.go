package main

// runScenario does nothing, so the claim's votes are abandoned.
func runScenario(*rawWallet) {}
