// Package version reports which build of pgland is running.
package version

import "runtime/debug"

// GetVersion returns the module version that the Go toolchain recorded: a tag, or
// a pseudo-version that names the commit.
func GetVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
