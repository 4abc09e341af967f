//go:build failpoints

package failpoint

import (
	"encoding/json"
	"log/slog"
	"net/http"
	"os"
	"strings"
)

var controllerURL = os.Getenv(ControllerVariable)

// GetForcedPlan returns the plan that the controller requires for the current
// proposal, or nil. Each call is an HTTP request.
func GetForcedPlan() *ForcedPlan {
	var plan *ForcedPlan
	callController(PlanPath, &plan)
	return plan
}

// GetTitlePlan returns the plan that a proposal's title requires, or nil. It lets a
// test force one proposal's plan while others run.
func GetTitlePlan(title string) *ForcedPlan {
	if !strings.HasSuffix(title, ShadowTitleSuffix) {
		return nil
	}
	return &ForcedPlan{Strategy: "shadow"}
}

// callController waits for the controller's response to path, and decodes it into result.
func callController(path string, result any) {
	if controllerURL == "" {
		return
	}
	response, err := http.Get(controllerURL + path)
	if err == nil {
		defer response.Body.Close()
		err = json.NewDecoder(response.Body).Decode(result)
	}
	if err != nil {
		slog.Error("the request to the failpoint controller failed", "path", path, "error", err)
	}
}
