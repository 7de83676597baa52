package control

import (
	"fmt"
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

// startStealMeter returns a function that returns the share of the machine's CPU time that was stolen since.
func startStealMeter() (getShare func() float64) {
	firstStolen, firstTotal := readCPUTicks()
	return func() float64 {
		stolen, total := readCPUTicks()
		return float64(stolen-firstStolen) / float64(max(total-firstTotal, 1))
	}
}

// readCPUTicks returns the machine's stolen and total CPU time, or zeros if they cannot be read.
func readCPUTicks() (stolen, total int64) {
	text, _ := os.ReadFile("/proc/stat")
	var user, nice, system, idle, ioWait, interrupt, softInterrupt int64
	_, _ = fmt.Sscan(string(text), new(string), &user, &nice, &system, &idle, &ioWait, &interrupt, &softInterrupt, &stolen)
	return stolen, user + nice + system + idle + ioWait + interrupt + softInterrupt + stolen
}
