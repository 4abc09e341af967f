// What the page says about a series, which is not atomic, and about its parts.

import { createCard, createProposalLink, createTable, element } from "./dom.js";
import { formatCount, formatQuantity } from "./format.js";
import { createMigrationBanner, createMigrationCard } from "./migration.js";
import { countResultWrites } from "./result.js";

export function describeRefusedWrites({ series }) {
  if (series?.is_migration && series.landed_part_count) {
    return `The migration stays partly landed: ${formatQuantity(series.landed_part_count, "part")} committed.`;
  }
  return series?.landed_part_count
    ? `The rows and effects of ${formatQuantity(series.landed_part_count, "part")}${series.landed_keys ? `, for ${series.landed_keys},` : ""} are committed.`
    : "Nothing was written and no effect was sent.";
}

export function describeSeriesProgress({ series, rehearsal }) {
  return series && !series.is_migration && rehearsal && `${formatCount(countResultWrites(series.landed))} of ${formatQuantity(countResultWrites(rehearsal.result), "rehearsed write")} committed.`;
}

export function createSeriesBanner({ series, part }) {
  if (part) {
    return element("div.banner.neutral", { id: "series" }, `Part ${part.number} of series `, createProposalLink(part.series_id), ", which is not atomic.");
  }
  if (series?.is_migration) {
    return createMigrationBanner();
  }
  return series && element("div.banner.warning", { id: "series" }, element("strong", "A series is not atomic."),
    element("p", "Each range of keys commits separately, with its own checks and effects, and stays if a later one is refused."));
}

export function createSeriesCard(proposal) {
  const { id, series } = proposal;
  if (!series) {
    return undefined;
  }
  const createRow = (name, ...counts) => element("tr", element("td", element("code", name)), counts.map((count) => element("td", formatCount(count))));
  const totals = [
    element("div.counts", createTable(["Table", "Inserted", "Updated", "Deleted"],
      series.landed.tables.map(({ table, inserted, updated, deleted }) => createRow(table, inserted, updated, deleted)), "No row is written.")),
    series.landed.effects.map(({ destination, count }) => element("p.page-links", `${formatQuantity(count, "effect")} released to ${destination}`)),
    series.reverted_part_count > 0 && element("p.page-links", `Undone since: ${formatQuantity(series.reverted_part_count, "part")}, which these counts still include.`),
  ];
  const heading = `Committed so far: ${formatQuantity(series.landed_part_count, "part")}`;
  if (series.is_migration) {
    return [createMigrationCard(proposal), series.landed_part_count > 0 && createCard(heading, totals)];
  }
  return createCard(heading, totals, element("p.page-links", element("a", { id: "parts", href: `/?series=${id}` }, "All parts")));
}
