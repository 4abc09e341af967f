package bench

import (
	"context"
	"net/http"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/pgland/pgland/client"
)

// serviceSampleTimeout keeps a failover from delaying the timeline.
const serviceSampleTimeout = minTimelineInterval / 2

// ServiceFigures describes pgland's processes, on any machine. A figure that cannot
// be read has the zero value.
type ServiceFigures struct {
	// Leader names the leading server, and Primary the database node.
	Leader  string `json:"leader"`
	Primary string `json:"primary"`
	// ServerMemoryBytes is the resident memory of the largest server, and
	// BranchHostMemoryBytes that of the largest branch host without its branches.
	ServerMemoryBytes     int64 `json:"server_memory_bytes"`
	BranchHostMemoryBytes int64 `json:"branch_host_memory_bytes"`
	// BranchHostFreeBytes is the free disk space of all branch hosts.
	BranchHostFreeBytes int64 `json:"branch_host_free_bytes"`
}

type serviceSampler struct {
	api        *client.Client
	serverURLs []string
}

func (s *serviceSampler) takeFigures(ctx context.Context) ServiceFigures {
	ctx, cancel := context.WithTimeout(ctx, serviceSampleTimeout)
	defer cancel()
	var figures ServiceFigures
	for _, serverURL := range s.serverURLs {
		figures.ServerMemoryBytes = max(figures.ServerMemoryBytes, fetchResidentBytes(ctx, serverURL))
	}
	status, err := s.api.GetStatus(ctx)
	if err != nil {
		return figures
	}
	figures.Leader, figures.Primary = status.Leader, status.Quorum.Primary
	for _, host := range status.BranchHosts {
		figures.BranchHostMemoryBytes = max(figures.BranchHostMemoryBytes, fetchResidentBytes(ctx, host.URL))
		figures.BranchHostFreeBytes += host.FreeBytes
	}
	return figures
}

// fetchResidentBytes reads the metrics of the process at baseURL. It returns 0 after any error.
func fetchResidentBytes(ctx context.Context, baseURL string) int64 {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, baseURL+"/metrics", nil)
	if err != nil {
		return 0
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, _ := parser.TextToMetricFamilies(response.Body)
	if metrics := families["process_resident_memory_bytes"].GetMetric(); len(metrics) > 0 {
		return int64(metrics[0].GetGauge().GetValue())
	}
	return 0
}
