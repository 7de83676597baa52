package control

import (
	"fmt"
	"os"
	"regexp"
	"runtime"
	"strings"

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

// CoreTicks is the time that the cores of the calling process have spent, in any process.
type CoreTicks struct{ idle, stolen, total int64 }

// ReadCoreTicks returns the totals since boot, or zeros if they cannot be read.
func ReadCoreTicks() (ticks CoreTicks) {
	var cores unix.CPUSet
	_ = unix.SchedGetaffinity(0, &cores)
	text, _ := os.ReadFile("/proc/stat")
	_, coreLines, _ := strings.Cut(string(text), "\n")
	for line := range strings.Lines(coreLines) {
		var core int
		var user, nice, system, idle, ioWait, interrupt, softInterrupt, stolen int64
		if _, err := fmt.Sscanf(line, "cpu%d %d %d %d %d %d %d %d %d", &core, &user, &nice, &system, &idle, &ioWait, &interrupt, &softInterrupt, &stolen); err != nil {
			break
		} else if cores.IsSet(core) {
			ticks.idle += idle + ioWait
			ticks.stolen += stolen
			ticks.total += user + nice + system + idle + ioWait + interrupt + softInterrupt + stolen
		}
	}
	return ticks
}

// GetSharesSince returns the shares of the time since earlier in which the cores were not idle, and were withheld by a hypervisor.
func (t CoreTicks) GetSharesSince(earlier CoreTicks) (busy, stolen float64) {
	total := t.total - earlier.total
	return float64(total-t.idle+earlier.idle) / float64(max(total, 1)), float64(t.stolen-earlier.stolen) / float64(max(total, 1))
}
