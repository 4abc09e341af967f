// A proposal's history: its audit events and its attempts, with their conflicts.

import { createCard, createProposalLink, element } from "./dom.js";
import { createTime, formatDuration, formatKeys, formatName, formatQuantity } from "./format.js";

const eventTones = new Map([["approved", "success"], ["landed", "success"], ["refused", "danger"]]);

function createConflict({ table, columns, keys, change_count: changeCount, cause }) {
  return element("div.conflict",
    table && element("code", table, columns && ` (${columns.join(", ")})`),
    element("div", cause, changeCount && `, ${formatQuantity(changeCount, "row change")}`),
    keys && element("div", element("code", formatKeys(keys))));
}

function describeAttempt(attempt) {
  return {
    time: attempt.started_at,
    tone: ["passed", "landed", "committed"].includes(attempt.outcome) ? "success" : "warning",
    title: `${attempt.stage}: ${formatName(attempt.outcome)}`,
    note: formatDuration(attempt.duration_ms),
    details: [attempt.detail && element("div", attempt.detail), attempt.conflicts?.map(createConflict)],
  };
}

function describeEvent({ occurred_at: time, action, actor, details }) {
  return {
    time,
    tone: eventTones.get(action) ?? "neutral",
    title: formatName(details.reason ? `${action}: ${details.reason}` : action),
    note: details.rule ? `rule ${details.rule}` : actor,
  };
}

// undo is the proposal that has reverted proposal, or undefined.
export function createTimelineCard(proposal, events, undo) {
  const entries = [...events.toReversed().map(describeEvent), ...(proposal.attempts ?? []).map(describeAttempt)];
  if (undo?.verdict) {
    entries.push({ time: undo.verdict.decided_at, tone: "neutral", title: "undone", note: undo.submitter, details: createProposalLink(undo.id) });
  }
  entries.sort((a, b) => new Date(a.time) - new Date(b.time));
  return createCard("Timeline", element("ol.timeline", entries.map(({ time, tone, title, note, details }) =>
    element(`li.${tone}`, element("div.entry-title", title), element("div.muted", createTime(time), note && ` · ${note}`), details))));
}
