package server

import "example.com/lodestone/internal/testenv"

func init() { testenv.LowerPriority() }
