// Draws the history of fractured coins into an SVG element.
const MARGIN = { left: 68, right: 28, top: 10, bottom: 22 };
const MIN_SPAN_SECONDS = 20;

export function formatCount(count) {
  return Math.round(count).toLocaleString("en-US");
}

export function formatDuration(seconds) {
  if (seconds >= 7200) return `${Math.round(seconds / 3600)} h`;
  return seconds >= 120 ? `${Math.round(seconds / 60)} min` : `${Math.ceil(seconds)} s`;
}

// Returns the smallest of 1, 2, 5, 10, 20, ... that is at least minimum.
function getTickStep(minimum) {
  const magnitude = 10 ** Math.max(0, Math.floor(Math.log10(minimum)));
  return magnitude * [1, 2, 5, 10].find((factor) => factor * magnitude >= minimum);
}

// Splits the history into runs of [seconds, count] points that may be joined: not across a gap, nor from a count to a lower bound.
function splitHistory(report) {
  const runs = [];
  for (const sample of report.history) {
    const isLowerBound = sample.is_lower_bound ?? false;
    if (sample.follows_gap || runs.at(-1)?.isLowerBound !== isLowerBound) runs.push({ isLowerBound, points: [] });
    runs.at(-1).points.push([(Date.parse(sample.time) - Date.parse(report.time)) / 1000, sample.fractured_coins]);
  }
  return runs;
}

export function drawPlot(svg, report, presentLabel) {
  const runs = splitHistory(report);
  const samples = runs.flatMap((run) => run.points);
  const pastSeconds = Math.max(MIN_SPAN_SECONDS, -samples[0][0]);
  const maxCount = Math.max(4, ...samples.map(([, count]) => count));
  const countStep = getTickStep(maxCount / 4);
  const topCount = Math.ceil(maxCount / countStep) * countStep;
  const right = svg.clientWidth - MARGIN.right;
  const bottom = svg.clientHeight - MARGIN.bottom;
  const getX = (seconds) => MARGIN.left + (right - MARGIN.left) * (seconds + pastSeconds) / pastSeconds;
  const getY = (count) => bottom - (bottom - MARGIN.top) * count / topCount;
  const addElement = (name, attributes, text = "") => {
    const element = svg.appendChild(document.createElementNS(svg.namespaceURI, name));
    Object.entries(attributes).forEach(([key, value]) => element.setAttribute(key, value));
    element.textContent = text;
  };
  const addPolyline = (className, points) =>
    addElement("polyline", { class: className, points: points.map(([seconds, count]) => [getX(seconds), getY(count)]).join(" ") });

  svg.replaceChildren();
  for (let count = 0; count <= topCount; count += countStep) {
    addPolyline("grid", [[-pastSeconds, count], [0, count]]);
    addElement("text", { x: MARGIN.left - 6, y: getY(count) + 4, "text-anchor": "end" }, formatCount(count));
  }
  const timeStep = getTickStep(pastSeconds * 70 / (right - MARGIN.left));
  for (let seconds = -Math.floor(pastSeconds / timeStep) * timeStep; seconds <= 0; seconds += timeStep) {
    const label = seconds === 0 ? presentLabel : `−${-seconds} s`;
    addElement("text", { x: getX(seconds), y: bottom + 16, "text-anchor": "middle" }, label);
  }
  for (const { isLowerBound, points } of runs) {
    if (!isLowerBound) addPolyline("area", [[points[0][0], 0], ...points, [points.at(-1)[0], 0]]);
    // The repeated first point makes a run of one sample visible.
    addPolyline(isLowerBound ? "lower-bound" : "line", [points[0], ...points]);
  }
}
