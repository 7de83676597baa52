package control

import (
	"os"
	"regexp"
	"runtime"

	"golang.org/x/sys/unix"
)

// Machine describes the hardware of one role.
type Machine struct {
	Hostname    string
	CPUModel    string
	CoreCount   int
	MemoryBytes int64
}

var cpuModelPattern = regexp.MustCompile(`(?m)^model name\s*: (.*)$`)

// DescribeMachine returns the local machine. A field that cannot be read is zero.
func DescribeMachine() Machine {
	machine := Machine{CoreCount: runtime.NumCPU()}
	machine.Hostname, _ = os.Hostname()
	cpuInfo, _ := os.ReadFile("/proc/cpuinfo")
	if match := cpuModelPattern.FindSubmatch(cpuInfo); match != nil {
		machine.CPUModel = string(match[1])
	}
	var system unix.Sysinfo_t
	if unix.Sysinfo(&system) == nil {
		machine.MemoryBytes = int64(system.Totalram) * int64(system.Unit)
	}
	return machine
}
