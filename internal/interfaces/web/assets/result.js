// A proposal's file, and the rows, checks and effects of its latest execution.

import { createBadge, createCard, createTable, element, showOuterSpaces } from "./dom.js";
import { formatCount, formatQuantity } from "./format.js";
import { describeMigrationScope } from "./migration.js";

const operations = ["inserted", "updated", "deleted"];

function getResult(proposal) {
  return proposal.verdict?.result ?? proposal.rehearsal?.result;
}

function createSubtitle(text) {
  return element("span.subtitle", text);
}

function countWrites(table) {
  return table.inserted + table.updated + table.deleted;
}

export function countResultWrites({ tables }) {
  return (tables ?? []).reduce((sum, table) => sum + countWrites(table), 0);
}

const notificationWarning = "It can send notifications, by NOTIFY, a logical message or code that is not analyzed.";

// summarizeResult states what an approval or a landing allows.
export function summarizeResult(proposal) {
  if (!proposal.rehearsal) {
    return "It has no rehearsal yet.";
  }
  const { tables, effects, objects } = proposal.rehearsal.result;
  const rowCount = countResultWrites(proposal.rehearsal.result);
  const effectCount = (effects ?? []).reduce((sum, { count, reused_count: reusedCount = 0 }) => sum + count - reusedCount, 0);
  const drift = proposal.drift_max_count ? `; each count, in any table, may be up to ${formatCount(proposal.drift_max_count)} at the landing`
    : proposal.series && !proposal.series.is_migration ? `; each total may be lower, or higher by ${proposal.drift_percent ?? 0}%`
    : proposal.drift_percent ? `; each count may differ by ${proposal.drift_percent}% at the landing` : "";
  // Such an entry stands for all schema steps of a table, which describeMigrationScope counts.
  const objectCount = (objects ?? []).filter(({ kind }) => !["schema_step", "affected_table"].includes(kind) || !proposal.series).length;
  const objectWarning = objectCount > 0 ? ` It also changes ${formatQuantity(objectCount, "other object")}, which no undo reverts.` : "";
  const undoWarning = proposal.is_erasure ? " It is an erasure: its file and rows are removed after the landing, so no undo will be possible."
    : proposal.series?.is_migration ? describeMigrationScope(proposal)
    : proposal.series ? " It is a series, which is not atomic, and can be undone only part by part."
    : !proposal.rehearsal.result.has_all_rows || proposal.rehearsal.result.has_wide_row || proposal.strategy === "shadow" ? " No undo will be possible, because its rows will not be stored."
    : (tables ?? []).filter(({ samples, hidden_columns: hiddenColumns }) => (!samples || hiddenColumns) && !proposal.redacted).map(({ table }) =>
      ` Your role cannot read all of ${table}. Unless only triggers write it, an undo needs a role that can.`).join("");
  return `It writes ${formatQuantity(rowCount, "row")} in ${formatQuantity(tables?.length ?? 0, "table")} and sends ${formatQuantity(effectCount, "effect")}${drift}.${proposal.rehearsal.result.may_notify ? ` ${notificationWarning}` : ""}${objectWarning}${undoWarning}`;
}

// Every line of SQL is shown. Of long COPY data, the page shows the first lines, and more on request.
const initialDataLineCount = 20;
const dataPageLineCount = 5000;

// The SQL has no syntax colours: a mistake in them could show a statement as a comment.
export function createSourceCard(proposal) {
  if (proposal.redacted) {
    return createCard("SQL", element("p.empty", `SQL, rows, payloads and error details are hidden: your role is not a member of ${proposal.role}.`));
  }
  if (!proposal.source) {
    return createCard("SQL", element("p.empty", "The file was removed with the row values."));
  }
  const lines = proposal.source.replace(/(\r\n?|\n)$/, "").split(/\r\n?|\n/);
  const notes = Map.groupBy(proposal.rehearsal?.result.notes ?? [], (note) => note.line);
  const createLines = (first, last) => {
    const fragment = document.createDocumentFragment();
    for (let lineNumber = first; lineNumber <= last; lineNumber++) {
      const line = lines[lineNumber - 1];
      const node = element("li", { value: lineNumber }, line, notes.get(lineNumber)?.map((note) => element("div.line-note", note.message)));
      node.classList.toggle("directive", line.startsWith("-- pgland:"));
      node.classList.toggle("at-fault", lineNumber === proposal.verdict?.refusal?.line);
      fragment.append(node);
    }
    return fragment;
  };
  const createFold = (first, last) => {
    const end = Math.min(last, first + dataPageLineCount - 1);
    const showMore = () => fold.replaceWith(createLines(first, end), ...(end < last ? [createFold(end + 1, last)] : []));
    const fold = element("li.fold", element("button", { click: showMore }, `Show more (${formatCount(last - first + 1)} lines of data not shown)`));
    return fold;
  };
  const list = element("ol.source");
  let nextLineNumber = 1;
  for (const { first, last } of proposal.data_lines ?? []) {
    list.append(createLines(nextLineNumber, first + initialDataLineCount - 1), createFold(first + initialDataLineCount, last - 1));
    nextLineNumber = last;
  }
  list.append(createLines(nextLineNumber, lines.length));
  return createCard(["SQL", createSubtitle(formatQuantity(lines.length, "line"))], list);
}

function createCells(columns, row, otherRow) {
  return columns.map((column) => element(otherRow && row[column] !== otherRow[column] ? "td.changed" : "td", typeof row[column] === "string" ? showOuterSpaces(row[column]) : element("span.null", Object.hasOwn(row, column) ? "NULL" : "no such column")));
}

function createValueTable(headings, rows) {
  return element("div.scroll", element("table.values", element("thead", element("tr", headings.map((name) => element("th", name)))), element("tbody", rows)));
}

// Changed columns follow the first one, which usually identifies the row, so that
// they are visible without scrolling in a wide table.
export function createSampleTable({ columns: [firstColumn, ...otherColumns], samples }) {
  const isChanged = (column) => samples.some(({ before, after }) => before && after && before[column] !== after[column]);
  const columns = [firstColumn, ...otherColumns.filter(isChanged), ...otherColumns.filter((column) => !isChanged(column))];
  return createValueTable(["", ...columns], samples.map(({ before, after }) => [
    before && element("tr.before", element("th", after ? "before" : "deleted"), createCells(columns, before, after)),
    after && element("tr.after", element("th", before ? "after" : "inserted"), createCells(columns, after, before)),
  ]));
}

function describeMissingSamples(proposal, rehearsed) {
  if (proposal.values_removed) {
    return "The rows have expired or were forgotten.";
  }
  if (proposal.series && rehearsed?.samples) {
    return ["Each part has its own rows. These are from the rehearsal:", createSampleTable(rehearsed)];
  }
  return proposal.strategy === "shadow" && rehearsed?.samples
    ? ["A shadow landing records no rows. These are from the rehearsal:", createSampleTable(rehearsed)]
    : "No sample rows. They are shown only if your role can read every row of the table.";
}

function createTableReport(table, rehearsed, proposal) {
  const counts = operations.filter((operation) => table[operation] > 0 || rehearsed?.[operation] > 0).map((operation) =>
    createBadge(operation === "deleted" ? "danger" : "neutral", `${formatCount(table[operation])} ${operation}` +
      (rehearsed && rehearsed[operation] !== table[operation] ? ` (rehearsed: ${formatCount(rehearsed[operation])})` : "")));
  const sampleCount = table.samples?.length ?? 0;
  return element("div.item",
    element("h3", element("code", table.table), counts, sampleCount > 0 && sampleCount < countWrites(table) && createSubtitle(`sample of ${sampleCount}`)),
    sampleCount > 0 ? createSampleTable(table) : !proposal.redacted && element("div.muted", describeMissingSamples(proposal, rehearsed)),
    table.hidden_columns && element("div.muted", `Hidden from your role: ${table.hidden_columns.join(", ")}`));
}

export function hasStoredRows(proposal) {
  const result = proposal.state === "landed" ? proposal.verdict.result : proposal.rehearsal?.result;
  return Boolean(result?.has_all_rows && result.tables?.length) && !proposal.values_removed && !proposal.redacted;
}

export function createRowsCard(proposal) {
  const result = getResult(proposal);
  const origin = proposal.state === "landed" ? "written on the primary" : proposal.verdict?.result ? "in the last execution, rolled back" : "in the rehearsal";
  const findRehearsed = ({ table }) => proposal.rehearsal?.result.tables?.find((rehearsed) => rehearsed.table === table);
  return result && createCard(["Rows", createSubtitle(origin)],
    result.tables?.length ? result.tables.map((table) => createTableReport(table, findRehearsed(table), proposal)) : element("p.empty", "No row is written."),
    result.objects?.map(createObjectReport),
    proposal.rehearsal?.result.may_notify && element("p.muted", notificationWarning),
    result.hidden_rows_cause && element("p.muted", result.hidden_rows_cause),
    hasStoredRows(proposal) && element("p.page-links", element("a", { id: "all-rows", href: `/proposals/${proposal.id}/rows` }, proposal.state === "refused" || proposal.series ? "All rows of the rehearsal" : "All rows")));
}

const objectChangeLabels = { created_table: "new table", refreshed_view: "refreshed view", advanced_sequence: "advanced sequence", schema_step: "schema change", affected_table: "affected indirectly" };

function createObjectReport({ kind, name, row_count: rowCount, next_value: nextValue }) {
  return element("div.item", element("h3", element("code", name), createBadge("neutral", objectChangeLabels[kind]),
    rowCount !== undefined && createSubtitle(formatQuantity(rowCount, "row")), nextValue && createSubtitle(`next value ${nextValue}, unless it is past that`)));
}

export function createChecksCard(proposal) {
  const result = proposal.series ? proposal.rehearsal?.result : getResult(proposal);
  const createPassedBadge = () => (proposal.state === "refused" && result === proposal.rehearsal?.result ? createBadge("neutral", "passed in the rehearsal") : createBadge("success", "passed"));
  const createCheck = ({ name, passed, columns, failing_rows: rows }) => element("div.item",
    element("h3", passed ? createPassedBadge() : createBadge("danger", "failed"), element("code", name)),
    rows && createValueTable(columns, rows.map((row) => element("tr", createCells(columns, row)))));
  return result && createCard(["Checks", proposal.series && createSubtitle("in the rehearsal; each part runs them again")], result.checks?.length ? result.checks.map(createCheck) : element("p.empty", "No check was run."));
}

export function createPayload(payload) {
  if (payload?.to && typeof payload.subject === "string" && typeof payload.body === "string") { // An email.
    const { body, ...headers } = payload;
    const createHeader = ([name, value]) => element("div", element("span.muted", `${name}: `), ["to", "subject"].includes(name) && typeof value === "string" ? value : JSON.stringify(value));
    return [Object.entries(headers).map(createHeader), element("div.email-body", body)];
  }
  return payload !== undefined && element("code.payload", JSON.stringify(payload, null, 1).replace(/\n */g, " "));
}

export function createEffectsCard(proposal) {
  // Without a landing's result, the effects of a series are those of its rehearsal.
  const isPartial = proposal.series && proposal.state !== "landed";
  const countReleased = (destination) => proposal.series.landed.effects.find((released) => released.destination === destination)?.count ?? 0;
  const createDestination = ({ destination, count, reused_count: reusedCount, conflict_count: conflictCount, samples }) => element("div.item",
    element("h3", element("code", destination), createBadge("neutral", formatQuantity(count, "effect")),
      isPartial && createBadge("neutral", `${formatCount(countReleased(destination))} released`),
      reusedCount && createBadge("neutral", `${formatCount(reusedCount)} already sent`),
      conflictCount && createBadge("danger", `${formatQuantity(conflictCount, "key")} used before with another payload`),
      samples?.length < count && createSubtitle(`sample of ${samples.length}`)),
    samples && createTable(["Idempotency key", "Payload"], samples.map((effect) =>
      element("tr", element("td.key", element("code", effect.idempotency_key)), element("td", createPayload(effect.payload))))));
  const effects = getResult(proposal)?.effects;
  const seriesStatus = proposal.state === "refused" ? "in the rehearsal; only those of the landed parts were released" : "in the rehearsal; each part releases its own";
  const status = isPartial && (proposal.state !== "refused" || proposal.series.landed.effects.length > 0) ? seriesStatus : { landed: "released", refused: "not sent" }[proposal.state] ?? "sent only after the landing";
  return effects?.length > 0 && createCard(["Effects", createSubtitle(status)], effects.map(createDestination));
}
