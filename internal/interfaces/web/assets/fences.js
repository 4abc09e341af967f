// The chart of fence durations against the limit on a customer's wait.

import { callAPI, poll } from "./api.js";
import { createCard, createProposalLink, createTable, element, escapeText, replaceContent, setPageTitle } from "./dom.js";
import { createTime, formatCount, formatDuration, formatTime, getTitle, limitMilliseconds } from "./format.js";

const intervalMilliseconds = 5000;
const fenceCount = 500;
const longestCount = 5;
const strategies = ["direct", "optimistic", "shadow", "schema"];
const [width, height] = [Math.min(1100, innerWidth), 340];
const plot = { left: 60, right: width - 16, top: 16, bottom: height - 32 };

function createChart(fences, longestMilliseconds) {
  const step = 10 * Math.ceil(Math.max(limitMilliseconds, longestMilliseconds) / 60);
  const getY = (milliseconds) => plot.bottom - (milliseconds / (6 * step)) * (plot.bottom - plot.top);
  const getX = (index) => plot.left + ((index + 0.5) / fences.length) * (plot.right - plot.left);
  const createLine = (selector, milliseconds) => element(selector, { x1: plot.left, x2: plot.right, y1: getY(milliseconds), y2: getY(milliseconds) });
  const createPoint = (fence, index) => element("svg:a", { href: `/proposals/${fence.proposal_id}`, tabindex: -1 },
    element("circle", { class: fence.strategy, cx: getX(index), cy: getY(fence.duration_ms), r: fences.length > 150 ? 3 : 4.5 },
      element("title", `${formatDuration(fence.duration_ms)}: ${escapeText(getTitle(fence))}`)));
  return element("svg.chart", { viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": "Fence durations in the order of the landings" },
    Array.from({ length: 7 }, (_, index) => [
      createLine("line.grid", index * step),
      element("text", { x: plot.left - 8, y: getY(index * step) + 4, "text-anchor": "end" }, `${index * step} ms`),
    ]),
    createLine("line.limit", limitMilliseconds),
    element("text.limit", { x: plot.right, y: getY(limitMilliseconds) - 7, "text-anchor": "end" }, `limit of a customer's wait: ${limitMilliseconds} ms`),
    element("text", { x: plot.left, y: height - 8 }, formatTime(fences[0].landed_at)),
    element("text", { x: plot.right, y: height - 8, "text-anchor": "end" }, formatTime(fences.at(-1).landed_at)),
    fences.map(createPoint));
}

function createReport(fences) {
  if (fences.length === 0) {
    return createCard("Duration of each landing's fence", element("p.empty", "No proposal has landed yet."));
  }
  const sorted = fences.toSorted((a, b) => a.duration_ms - b.duration_ms);
  const getQuantile = (quantile) => sorted[Math.ceil(quantile * sorted.length) - 1].duration_ms;
  const figures = [
    ["Landings", formatCount(fences.length)],
    ["Median", formatDuration(getQuantile(0.5))],
    ["99th percentile", formatDuration(getQuantile(0.99))],
    ["Longest", formatDuration(getQuantile(1))],
  ];
  const longestRows = sorted.slice(-longestCount).reverse().map((fence) => element("tr",
    element("td.title", createProposalLink(fence.proposal_id, getTitle(fence))), element("td", fence.strategy),
    element("td", createTime(fence.landed_at)), element("td.number", formatDuration(fence.duration_ms))));
  return [
    element("div.figures", figures.map(([name, value]) => element("div.card", element("div.muted", name), element("strong", value)))),
    createCard(["Duration of each landing's fence", element("span.legend", strategies.map((strategy) => element(`span.${strategy}`, strategy)))],
      createChart(fences, getQuantile(1)),
      element("p.muted.item", "A fence may last longer than the limit while nobody waits for it, and is rolled back otherwise. " +
        "Each point runs from the first lock request to the verdict row, on the database's clock. " +
        "Attempts that were rolled back are not shown; the metric pgland_fence_seconds includes them.")),
    createCard("Longest fences", createTable(["Proposal", "Strategy", "Landed", "Fence#"], longestRows)),
  ];
}

export function showFences(content) {
  setPageTitle("Fences");
  const report = element("div");
  replaceContent(content, element("h1", "Fences"), report);
  return poll(intervalMilliseconds, async () => replaceContent(report, createReport((await callAPI("GET", "/v1/fences", { limit: fenceCount })).fences)));
}
