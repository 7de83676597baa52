package walletcmd_test

import "example.com/lodestone/internal/testenv"

func init() { testenv.EnterPrivateNetwork() }
