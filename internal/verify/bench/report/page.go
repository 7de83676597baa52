package report

import (
	"bytes"
	_ "embed"
	"fmt"
	"html/template"
	"math"
	"slices"
	"strconv"
	"strings"

	"example.com/lodestone/internal/verify/bench/control"
)

// The plot area of a chart, in pixels. page.html places the labels around it.
const (
	plotWidth  = 860
	plotHeight = 220
)

//go:embed page.html
var pageText string

var pageTemplate = template.Must(template.New("page").Parse(pageText))

// page is the input of page.html.
type page struct {
	Outcome
	Headline, Summary string
	Charts            []chart
	Width, Height     int
}

type chart struct {
	Title          string
	Lines          []line
	XTicks, YTicks []tick
	Faults         []faultMark
}

type line struct{ Label, Color, Points string }

type tick struct {
	Position float64
	Label    string
}

type faultMark struct {
	X, Width, LabelY float64
	Label            string
}

// getTickStep returns 1, 2 or 5 times a power of ten that divides limit into about five parts.
func getTickStep(limit float64) float64 {
	step := math.Pow(10, math.Floor(math.Log10(max(limit/5, 1))))
	for _, factor := range []float64{1, 2, 5} {
		if limit/(step*factor) <= 6 {
			return step * factor
		}
	}
	return step * 10
}

func (r *Report) getX(seconds float64) float64 {
	return math.Round(min(seconds/float64(len(r.Series)), 1)*plotWidth*10) / 10
}

func (r *Report) newChart(title string) chart {
	c := chart{Title: title}
	for seconds := 0.0; seconds <= float64(len(r.Series)); seconds += getTickStep(float64(len(r.Series)) / 2) {
		c.XTicks = append(c.XTicks, tick{r.getX(seconds), fmt.Sprint(seconds, " s")})
	}
	for index, fault := range r.Workload.Faults {
		label := string(fault.Kind)
		if len(fault.Servers) > 3 {
			label += fmt.Sprintf(" of %d servers", len(fault.Servers))
		} else if len(fault.Servers) > 0 {
			label += fmt.Sprint(" ", fault.Servers)
		}
		x := r.getX(float64(fault.At))
		c.Faults = append(c.Faults,
			faultMark{x, r.getX(float64(fault.GetEndTime())) - x, float64(12 + index%6*13), label})
	}
	return c
}

func (r *Report) buildFractureChart() chart {
	c := r.newChart("Fractured coins")
	var online, offline []int
	for _, sample := range r.samples {
		online, offline = append(online, sample.FracturedOnline), append(offline, sample.FracturedOffline)
	}
	highest := float64(slices.Max(slices.Concat(online, offline, []int{1})))
	step := getTickStep(highest)
	limit := math.Ceil(highest/step) * step
	for count := 0.0; count <= limit; count += step {
		c.YTicks = append(c.YTicks, tick{plotHeight * (1 - count/limit), strconv.FormatFloat(count, 'f', 0, 64)})
	}
	addLine := func(label, color string, counts []int) {
		var points strings.Builder
		for index, count := range counts {
			fmt.Fprintf(&points, "%.1f,%.1f ", r.getX(float64(index)*control.SampleInterval.Seconds()), plotHeight*(1-float64(count)/limit))
		}
		c.Lines = append(c.Lines, line{label, color, points.String()})
	}
	addLine("online wallets", "#0b62a4", online)
	if r.Workload.OfflineWalletFraction > 0 || r.Workload.Sleep.SuspendedFraction > 0 {
		addLine("offline wallets", "#888888", offline)
	}
	return c
}

func (r *Report) buildLatencyChart() chart {
	c := r.newChart("Payment latency by second of arrival")
	decadeCount := 1.0
	for _, second := range r.Series {
		if second.P99 != nil {
			decadeCount = max(decadeCount, min(math.Ceil(math.Log10(*second.P99)), 5))
		}
	}
	getY := func(milliseconds float64) float64 {
		return plotHeight * (1 - min(max(math.Log10(milliseconds), 0)/decadeCount, 1))
	}
	for decade := range int(decadeCount) + 1 {
		c.YTicks = append(c.YTicks, tick{getY(math.Pow10(decade)), fmt.Sprint(math.Pow10(decade), " ms")})
	}
	var medians, tails strings.Builder
	for _, second := range r.Series {
		if x := r.getX(float64(second.At) + 0.5); second.P99 != nil {
			fmt.Fprintf(&medians, "%.1f,%.1f ", x, getY(*second.P50))
			fmt.Fprintf(&tails, "%.1f,%.1f ", x, getY(*second.P99))
		}
	}
	c.Lines = []line{{"median", "#0b62a4", medians.String()}, {"p99", "#d9730d", tails.String()}}
	return c
}

func (r *Report) buildPage() page {
	summary := r.Summarize()
	firstLine, _, _ := strings.Cut(summary, "\n")
	return page{Outcome: r.Outcome, Headline: strings.TrimSpace(strings.TrimPrefix(firstLine, r.Verdict)), Summary: summary, Charts: []chart{r.buildFractureChart(), r.buildLatencyChart()}}
}

func (p page) render() ([]byte, error) {
	var html bytes.Buffer
	p.Width, p.Height = plotWidth, plotHeight
	err := pageTemplate.Execute(&html, p)
	return html.Bytes(), err
}
