package deploy_test

import (
	"encoding/json"
	"net/http"
	"net/url"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"go.yaml.in/yaml/v4"

	"example.com/lodestone/internal/testenv"
)

var (
	selectorPattern = regexp.MustCompile(`\b(?:up|(?:lodestone|process|go)_\w+)\b(?:\{[^}]*\})?`)
	// errorCodePattern matches a label whose series exist only after such an error.
	errorCodePattern = regexp.MustCompile(`,\s*code(?:=~|!=)"([^"]*)"`)
	grafanaVariables = strings.NewReplacer("$__rate_interval", "1m", "$server", ".*", "$host", ".*")
)

// listExpressions returns the PromQL expressions of the dashboard and of the alert rules.
func listExpressions(t *testing.T) (expressions []string) {
	type query struct{ Expr string }
	var dashboard struct{ Panels []struct{ Targets []query } }
	requireNoError(t, json.Unmarshal([]byte(readFile(t, "grafana-dashboard.json")), &dashboard))
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			expressions = append(expressions, grafanaVariables.Replace(target.Expr))
		}
	}
	if len(expressions) == 0 {
		t.Fatal("the dashboard has no query")
	}
	for _, name := range []string{"alerts.yml", "host-alerts.yml"} {
		var file struct{ Groups []struct{ Rules []query } }
		requireNoError(t, yaml.Unmarshal([]byte(readFile(t, name)), &file))
		for _, rule := range file.Groups[0].Rules {
			expressions = append(expressions, rule.Expr)
		}
	}
	return expressions
}

// countSeries requires that Prometheus accepts expression, and returns the size of its result.
func (d *deployment) countSeries(expression string) int {
	status, body := d.fetchURL(d.getPrometheusURL() + "/api/v1/query?query=" + url.QueryEscape(expression))
	if status != http.StatusOK {
		d.t.Fatalf("%s has status %d: %s", expression, status, body)
	}
	var answer struct{ Data struct{ Result []any } }
	requireNoError(d.t, json.Unmarshal(body, &answer))
	return len(answer.Data.Result)
}

func (d *deployment) getPrometheusURL() string {
	return "http://" + d.addresses["prometheus"] + ":9090"
}

// checkQueries requires that each selector of the dashboard and the alerts matches a scraped series.
func (d *deployment) checkQueries() {
	d.waitForAnyURL(d.getPrometheusURL() + "/-/ready")
	selectors := []string{`up{instance="server-24:7402"}`}
	for _, job := range []string{"lodestone", "lodestone-relay", "lodestone-host"} {
		selectors = append(selectors, `lodestone_build_info{job="`+job+`", version!="", wire_version!=""}`)
	}
	for _, expression := range listExpressions(d.t) {
		d.countSeries(expression)
		expression = errorCodePattern.ReplaceAllString(expression, "")
		selectors = append(selectors, selectorPattern.FindAllString(expression, -1)...)
	}
	defer func() { d.t.Logf("selectors without a series: %q", selectors) }()
	waitUntil(d.t, "each selector has a series", func() bool {
		selectors = slices.DeleteFunc(selectors, func(selector string) bool { return d.countSeries(selector) > 0 })
		return len(selectors) == 0
	})
}

func TestHostAlertRules(t *testing.T) {
	rules, tests := readFile(t, "host-alerts.yml"), readFile(t, "testdata/host-alerts_test.yml")
	for _, match := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(rules, -1) {
		requireSubstring(t, readFile(t, "../docs/deployment.md"), "`"+match[1]+"`")
		requireSubstring(t, tests, `alertname="`+match[1]+`"`)
	}
	for _, match := range errorCodePattern.FindAllStringSubmatch(rules, -1) {
		for code := range strings.SplitSeq(match[1], "|") {
			requireSubstring(t, readFile(t, "../docs/http-api.md"), "| `"+code+"` |")
		}
	}
	promtool := exec.Command(testenv.RequireProgram(t, "promtool"), "test", "rules", "testdata/host-alerts_test.yml")
	if output, err := promtool.CombinedOutput(); err != nil {
		t.Errorf("promtool: %v\n%s", err, output)
	}
}
