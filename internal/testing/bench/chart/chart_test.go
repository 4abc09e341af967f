package chart

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"gonum.org/v1/plot/plotter"

	"github.com/pgland/pgland/internal/testing/bench"
)

func TestLongTimelineKeepsItsWorstSample(t *testing.T) {
	t.Parallel()
	report := &bench.Report{Timeline: make([]bench.Sample, 1000)}
	for index := range report.Timeline {
		report.Timeline[index] = bench.Sample{Seconds: float64(index), Rate: 100}
	}
	report.Timeline[500].Rate = 7
	points := reduceTimeline(report.Timeline, slices.Min, func(sample bench.Sample) float64 { return sample.Rate })
	assert.LessOrEqual(t, len(points), maxPointCount)
	assert.InDelta(t, 7, slices.MinFunc(points, func(a, b plotter.XY) int { return cmp.Compare(a.Y, b.Y) }).Y, 0)

	// Every other series is zero, which a logarithmic axis cannot show.
	var image bytes.Buffer
	require.NoError(t, WriteSVG(&image, report))
	require.NoError(t, xml.Unmarshal(image.Bytes(), new(struct{})))
	assert.Contains(t, image.String(), "hot row")
	assert.ErrorContains(t, WriteSVG(&image, &bench.Report{}), "no timeline")
}
