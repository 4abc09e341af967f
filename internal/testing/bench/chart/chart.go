// Package chart draws the report of a benchmark run as SVG.
package chart

import (
	"errors"
	"image/color"
	"io"
	"math"
	"slices"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgsvg"

	"github.com/pgland/pgland/internal/testing/bench"
	"github.com/pgland/pgland/internal/testing/workload"
)

const (
	columnCount = 2
	panelWidth  = 360
	panelHeight = 170
	// maxPointCount keeps the file small. A point stands for its worst sample.
	maxPointCount = 120
	// minLogValue replaces smaller values on a logarithmic axis.
	minLogValue = 1
	megabyte    = 1e6
)

// series is one line of a panel.
type series struct {
	name   string
	points plotter.XYs
}

// WriteSVG draws the proposals' latency distributions and the run's timeline.
func WriteSVG(out io.Writer, report *bench.Report) error {
	if len(report.Timeline) == 0 {
		return errors.New("the report has no timeline: it must be the JSON of a run with proposals")
	}
	getSeries := func(name string, selectWorst func([]float64) float64, getValue func(bench.Sample) float64) series {
		return series{name, reduceTimeline(report.Timeline, selectWorst, getValue)}
	}
	getMaxima := func(name string, getValue func(bench.Sample) float64) series {
		return getSeries(name, slices.Max, getValue)
	}
	const timeLabel = "seconds since the first submission"
	panels := []struct {
		title, xLabel string
		isLogarithmic bool
		lines         []series
	}{
		{"Proposals' latency (ms)", "percentile", true, listDistributions(report)},
		{"Longest wait of a proposal (ms)", timeLabel, true, []series{
			getMaxima("submit to report", func(s bench.Sample) float64 { return s.Proposals.MaxRehearseMilliseconds }),
			getMaxima("land to verdict", func(s bench.Sample) float64 { return s.Proposals.MaxLandMilliseconds }),
		}},
		{"Customers' writes/s", timeLabel, false, []series{
			getSeries("all rows", slices.Min, func(s bench.Sample) float64 { return s.Rate }),
			getSeries("hot row", slices.Min, func(s bench.Sample) float64 { return s.HotRowRate }),
		}},
		{"Customers' latency (ms)", timeLabel, true, []series{
			getMaxima("p99.9", func(s bench.Sample) float64 { return s.CustomerP999Milliseconds }),
			getMaxima("p50", func(s bench.Sample) float64 { return s.CustomerP50Milliseconds }),
		}},
		{"Resident memory (MB)", timeLabel, false, []series{
			getMaxima("server", func(s bench.Sample) float64 { return float64(s.Services.ServerMemoryBytes) / megabyte }),
			getMaxima("branch host", func(s bench.Sample) float64 { return float64(s.Services.BranchHostMemoryBytes) / megabyte }),
		}},
		{"Disk (MB)", timeLabel, false, []series{
			getMaxima("WAL retained for pgland", func(s bench.Sample) float64 { return float64(s.Database.RetainedWALBytes) / megabyte }),
			getMaxima("primary's pg_wal", func(s bench.Sample) float64 { return float64(s.Database.WALDirectoryBytes) / megabyte }),
			getMaxima("free on the branch host", func(s bench.Sample) float64 { return float64(s.Services.BranchHostFreeBytes) / megabyte }),
		}},
	}
	var plots []*plot.Plot
	for _, panel := range panels {
		drawn, err := newPanel(panel.lines, panel.isLogarithmic)
		if err != nil {
			return err
		}
		drawn.Title.Text, drawn.X.Label.Text = panel.title, panel.xLabel
		plots = append(plots, drawn)
	}
	plots[0].X.Tick.Marker = plot.ConstantTicks{{Value: 0, Label: "0"}, {Value: math.Log10(2), Label: "50"}, {Value: 1, Label: "90"}, {Value: 2, Label: "99"}, {Value: 3, Label: "99.9"}}

	rows := slices.Collect(slices.Chunk(plots, columnCount))
	image := vgsvg.New(columnCount*panelWidth, vg.Length(len(rows)*panelHeight))
	canvas := draw.New(image)
	canvas.SetColor(color.White)
	canvas.Fill(canvas.Path())
	const padding = 10
	tiles := plot.Align(rows, draw.Tiles{Rows: len(rows), Cols: columnCount, PadX: padding, PadY: padding, PadTop: padding, PadRight: padding}, canvas)
	for index, drawn := range plots {
		drawn.Draw(tiles[index/columnCount][index%columnCount])
	}
	_, err := image.WriteTo(out)
	return err
}

func newPanel(lines []series, isLogarithmic bool) (*plot.Plot, error) {
	panel := plot.New()
	panel.Legend.Top, panel.Legend.Left, panel.Legend.TextStyle.Font.Size = true, true, 9
	panel.Y.Min, panel.Y.Max = 0, minLogValue
	for index, current := range lines {
		if isLogarithmic {
			// An interval in which no proposal ended has no value.
			current.points = slices.DeleteFunc(current.points, func(point plotter.XY) bool { return point.Y <= 0 })
			for index := range current.points {
				current.points[index].Y = max(current.points[index].Y, minLogValue)
			}
		}
		line, err := plotter.NewLine(current.points)
		if err != nil {
			return nil, err
		}
		line.Color = plotutil.DarkColors[index%len(plotutil.DarkColors)]
		panel.Add(line)
		panel.Legend.Add(current.name, line)
	}
	// The larger maximum leaves room for the legend.
	if isLogarithmic {
		panel.Y.Scale, panel.Y.Tick.Marker = plot.LogScale{}, plot.LogTicks{Prec: 7}
		panel.Y.Min, panel.Y.Max = minLogValue, 20*panel.Y.Max
	} else {
		panel.Y.Max *= 1.4
	}
	return panel, nil
}

func reduceTimeline(timeline []bench.Sample, selectWorst func([]float64) float64, getValue func(bench.Sample) float64) plotter.XYs {
	var points plotter.XYs
	for samples := range slices.Chunk(timeline, (len(timeline)+maxPointCount-1)/maxPointCount) {
		values := make([]float64, len(samples))
		for index, sample := range samples {
			values[index] = getValue(sample)
		}
		points = append(points, plotter.XY{X: samples[len(samples)-1].Seconds, Y: selectWorst(values)})
	}
	return points
}

// listDistributions has the number of nines of the percentile on the X axis.
func listDistributions(report *bench.Report) []series {
	const stepsPerNine, nineCount = 10, 3
	var lines []series
	add := func(name string, histogram workload.Histogram) {
		line := series{name: name}
		for step := 1; step <= stepsPerNine*nineCount; step++ {
			nines := float64(step) / stepsPerNine
			line.points = append(line.points, plotter.XY{X: nines, Y: histogram.GetMilliseconds(100 - 100*math.Pow(10, -nines))})
		}
		lines = append(lines, line)
	}
	for _, class := range workload.Classes {
		if figures := report.Classes[class]; figures != nil {
			add(string(class)+", land to verdict", figures.LandToVerdict)
			add(string(class)+", bare", figures.Bare)
		}
	}
	return lines
}
