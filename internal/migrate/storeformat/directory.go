package storeformat

import (
	"path"
	"slices"
)

// HasProcessFile reports whether names, the files of a data directory, include the one that a server of version 2
// creates before it opens its log, and removes when it stops. Only such a directory can be that of a running or
// crashed server. Version 1 has no such file, so its crash is indistinguishable from a stop.
func HasProcessFile(names []string) bool {
	return slices.ContainsFunc(names, func(name string) bool {
		isMatch, _ := path.Match("process-*.lock", name) // It fails only for an invalid pattern.
		return isMatch
	})
}
