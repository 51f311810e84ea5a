// The time and the cause of each recent convergence, as a plot and as a table.

import { createBadge, createElement, createShape, getElement, getTone, setContent } from "./dom.js";
import { FilteredTable } from "./table.js";

// Horizontal positions are percentages, so that the text keeps its size at every width.
const [LEFT_PERCENT, TOP, HEIGHT] = [14, 10, 100];
const MIN_BAR_COUNT = 10;
const MAX_BAR_COUNT = 30;

const table = new FilteredTable(getElement("convergences"), "Convergences", [
  "Time",
  "Cause",
  "#Seconds",
  "#Route changes",
]);

/** @param {ConvergenceSample} sample */
const formatTime = ({ time }) => new Date(time).toLocaleString([], { dateStyle: "short", timeStyle: "medium" });

/** @param {ConvergenceSample[]} samples Oldest first. */
export function showConvergence(samples) {
  setContent(
    getElement("plot"),
    samples.length
      ? drawSamples(samples.slice(-MAX_BAR_COUNT))
      : createElement("p.muted", "No convergence has been observed yet."),
  );
  table.showRows(
    samples
      .toReversed()
      .map((sample) => [
        formatTime(sample),
        [createBadge(sample.cause), ` v${sample.version}`],
        sample.convergence_seconds.toFixed(2),
        sample.route_change_count,
      ]),
  );
}

/** @param {ConvergenceSample[]} samples */
function drawSamples(samples) {
  const maximum = Math.max(0.001, ...samples.map((sample) => sample.convergence_seconds));
  const unit = 10 ** Math.floor(Math.log10(maximum));
  const limit = Math.ceil(maximum / unit) * unit;
  const gridLines = [0, 0.5, 1].map((fraction) => {
    const y = TOP + HEIGHT * (1 - fraction);
    return [
      createShape("line", { class: "grid-line", x1: `${LEFT_PERCENT}%`, x2: "100%", y1: y, y2: y }),
      createShape("text", { x: `${LEFT_PERCENT / 2}%`, y: y + 4 }, `${Number((limit * fraction).toPrecision(2))} s`),
    ];
  });
  const step = (100 - LEFT_PERCENT) / Math.max(samples.length, MIN_BAR_COUNT);
  const bars = samples.map((sample, index) => {
    const height = Math.max((HEIGHT * sample.convergence_seconds) / limit, 2);
    const bounds = {
      x: `${LEFT_PERCENT + step * (index + 0.2)}%`,
      y: TOP + HEIGHT - height,
      width: `${step * 0.6}%`,
      height,
    };
    const title = `${formatTime(sample)}, ${sample.cause}: ${sample.convergence_seconds.toFixed(3)} s`;
    return createShape("rect", { class: `bar ${getTone(sample.cause)}`, ...bounds }, createShape("title", {}, title));
  });
  const caption = createShape(
    "text",
    { x: "50%", y: TOP + HEIGHT + 16 },
    `Since ${formatTime(samples[0])}, colored by cause`,
  );
  return createShape(
    "svg",
    { height: TOP + HEIGHT + 20, "aria-label": "Seconds for each recent convergence" },
    gridLines,
    bars,
    caption,
  );
}
