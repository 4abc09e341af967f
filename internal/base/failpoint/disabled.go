//go:build !failpoints

package failpoint

// Inject does nothing in this build.
func Inject(string) {}

// IsEnabled is always false in this build.
func IsEnabled(string) bool { return false }

// GetForcedPlan is always nil in this build.
func GetForcedPlan() *ForcedPlan { return nil }

// GetTitlePlan is always nil in this build.
func GetTitlePlan(string) *ForcedPlan { return nil }
