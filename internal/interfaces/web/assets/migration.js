// What the page says about a file with schema steps.

import { createCard, createTable, element } from "./dom.js";
import { formatQuantity } from "./format.js";

export function describeMigrationScope({ rehearsal }) {
  const stepCount = rehearsal.migration_parts?.filter((part) => !part.is_change).length ?? 0;
  return ` It is a migration with ${formatQuantity(stepCount, "schema step")}, which is not atomic. No undo reverts a schema step.`;
}

export function createMigrationBanner() {
  return element("div.banner.warning", { id: "series" }, element("strong", "A migration is not atomic."),
    element("p", "Each schema step and the data change commit separately, and stay if a later part is refused."));
}

function describePartState(part, number, series) {
  if (part.is_refused) {
    return "refused in the rehearsal";
  }
  return number <= series.landed_part_count ? "landed" : number === series.refused_part_number ? "refused" : "not landed";
}

export function createMigrationCard({ id, series, rehearsal }) {
  const parts = rehearsal?.migration_parts;
  const heading = parts?.at(-1).is_refused ? `Parts: the rehearsal stopped at part ${parts.length}` : `Parts: ${series.landed_part_count} of ${parts?.length} landed`;
  return parts && createCard(heading,
    element("div.counts", { id: "migration-parts" }, createTable(["Part", "State", "Line", "Step"], parts.map((part, index) => element("tr",
      element("td", String(index + 1)), element("td", describePartState(part, index + 1, series)), element("td", String(part.line)),
      element("td", part.description, part.statements?.map((sql) => element("div.muted", element("code", sql)))))), "No part.")),
    element("p.page-links", element("a", { id: "parts", href: `/?series=${id}` }, "All parts")));
}
