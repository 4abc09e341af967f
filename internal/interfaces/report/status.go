package report

import (
	"cmp"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/pgland/pgland/model"
)

var openStates = []model.State{model.StateQueued, model.StateRehearsing, model.StateRehearsed, model.StateSealing, model.StateLanding}

// WriteStatus writes the state of an installation.
func WriteStatus(output io.Writer, status *model.Status) {
	var openCounts []string
	for _, state := range openStates {
		openCounts = append(openCounts, humanize.Comma(status.OpenProposals[state])+" "+string(state))
	}
	quorum, effects := status.Quorum, status.Effects
	WriteTable(output, "", [][]string{
		{"Primary", fmt.Sprintf("%s, timeline %d", quorum.Primary, quorum.Timeline)},
		{"Majority", fmt.Sprintf("%s, %d of %s connected",
			chooseText(quorum.Available, "available", "UNAVAILABLE"), 1+len(quorum.Standbys), formatQuantity(int64(quorum.ClusterSize), "node"))},
		{"Node agent", describeNodeAgent(status.NodeAgent)},
		{"Leader", cmp.Or(status.Leader, "NONE")},
		{"Change feed", chooseText(status.FeedStreaming, "streaming", chooseText(status.Idle, "stopped while idle", "NOT STREAMING"))},
		{"Proposals", strings.Join(openCounts, ", ")},
		{"Effects", fmt.Sprintf("%s pending, %s in_doubt, %s failed", humanize.Comma(effects.Pending), humanize.Comma(effects.InDoubt), humanize.Comma(effects.Failed))},
	})
	if status.Freeze != nil {
		fmt.Fprintln(output, "\nFROZEN "+Escape(DescribeFreeze(status.Freeze)))
	}
	WriteWindows(output, status.Windows)
	WriteSection(output, []string{"STANDBY", "LAG"}, quorum.Standbys, func(standby model.StandbyStatus) []string {
		return []string{standby.Name, formatBytes(float64(standby.LagBytes))}
	})
	WriteSection(output, []string{"SERVER", "STATE", "HEARTBEAT"}, status.Servers, func(server model.ServerStatus) []string {
		return []string{server.Name, chooseText(server.Alive, "alive", "offline"), FormatTime(server.HeartbeatAt)}
	})
	WriteSection(output, []string{"BRANCH HOST", "STATE", "STORAGE", "BRANCHES", "FREE", "SNAPSHOT"}, status.BranchHosts, func(host model.BranchHost) []string {
		return []string{
			host.Name, string(host.State), host.Storage, fmt.Sprintf("%d of %d", host.BranchCount, host.MaxBranchCount),
			formatBytes(float64(host.FreeBytes)), FormatTime(host.Snapshot.Time), host.Detail,
		}
	})
	WriteSection(output, []string{"PROBLEMS"}, status.Problems, func(problem string) []string { return []string{problem} })
}

func describeNodeAgent(agent model.NodeAgentStatus) string {
	if !agent.Active {
		return "inactive, so fences are shorter and need spare CPU time: " + cmp.Or(agent.Problem, "unknown")
	}
	return fmt.Sprintf("active, CPU pressure %d%%, I/O pressure %d%%", agent.CPUPressurePercent, agent.IOPressurePercent)
}

// WriteDeliveries writes one line per delivery.
func WriteDeliveries(output io.Writer, deliveries []model.Delivery) {
	if len(deliveries) == 0 {
		fmt.Fprintln(output, "No effects.")
		return
	}
	rows := [][]string{{"ID", "PROPOSAL", "DESTINATION", "STATE", "ATTEMPTS", "IDEMPOTENCY KEY", "LAST ERROR"}}
	for _, delivery := range deliveries {
		rows = append(rows, []string{
			strconv.FormatInt(delivery.ID, 10), cmp.Or(delivery.ProposalID, "-"), delivery.Destination, string(delivery.State), strconv.Itoa(delivery.AttemptCount),
			truncateText(cmp.Or(delivery.IdempotencyKey, "(hidden)"), maxValueWidth), truncateText(delivery.LastError, maxLineWidth),
		})
	}
	WriteTable(output, "", rows)
}

// WriteSection writes a blank line and a table, unless items is empty.
func WriteSection[Item any](output io.Writer, header []string, items []Item, formatItem func(Item) []string) {
	if len(items) == 0 {
		return
	}
	rows := [][]string{header}
	for _, item := range items {
		rows = append(rows, formatItem(item))
	}
	fmt.Fprintln(output)
	WriteTable(output, "", rows)
}

func chooseText(condition bool, ifTrue, ifFalse string) string {
	if condition {
		return ifTrue
	}
	return ifFalse
}

func formatBytes(size float64) string {
	units := []string{"B", "KiB", "MiB", "GiB", "TiB"}
	for size >= 10_000 && len(units) > 1 {
		size, units = size/1024, units[1:]
	}
	return fmt.Sprintf("%.0f %s", size, units[0])
}
