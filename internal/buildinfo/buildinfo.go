// Package buildinfo describes the running binary.
package buildinfo

import (
	"runtime"
	"runtime/debug"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/lodestone/internal/wire"
)

// GetVersion returns the version that the go command has stamped: a tag, a pseudo-version, "(devel)" or "".
func GetVersion() string {
	if info, exists := debug.ReadBuildInfo(); exists {
		return info.Main.Version
	}
	return ""
}

// NewCollector returns the metric lodestone_build_info.
func NewCollector() prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "lodestone_build_info", Help: "1, with the versions of the binary as labels.",
		ConstLabels: prometheus.Labels{
			"version": GetVersion(), "wire_version": strconv.Itoa(wire.Version), "go_version": runtime.Version(),
		},
	}, func() float64 { return 1 })
}
