package main

import "example.com/lodestone/internal/testenv"

func init() {
	testenv.EnterPrivateNetwork()
	testenv.WaitForFleetSlot()
}
