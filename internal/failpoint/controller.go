//go:build failpoints

package failpoint

import (
	"encoding/json"
	"log/slog"
	"net/http"
	"os"
)

var controllerURL = os.Getenv(ControllerVariable)

// GetForcedPlan returns the plan that the controller requires for the current
// proposal, or nil. Each call is an HTTP request.
func GetForcedPlan() *ForcedPlan {
	var plan *ForcedPlan
	callController(PlanPath, &plan)
	return plan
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
