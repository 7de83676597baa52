package control

import "example.com/lodestone/internal/testenv"

func init() { testenv.EnterPrivateNetwork() }
