// Formats the values that several pages show.

import { createBadge, createProposalLink, element } from "./dom.js";

export function formatCount(count) {
  return count.toLocaleString("en");
}

export function formatQuantity(count, noun) {
  return `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
}

// formatKeys shows whether keys is complete. keyCount is the number of all keys, if that is known.
export function formatKeys(keys, keyCount) {
  const remainder = keyCount > keys.length ? `; and ${formatQuantity(keyCount - keys.length, "more key")}` : "";
  return `${keyCount ? "" : "for example "}${keys.join("; ")}${remainder}`;
}

export function formatDuration(milliseconds) {
  return milliseconds < 1000 ? `${milliseconds.toFixed(1)} ms` : `${(milliseconds / 1000).toFixed(1)} s`;
}

// formatTime returns a timestamp in the browser's time zone, without the date if that is today.
export function formatTime(timestamp) {
  const moment = new Date(timestamp);
  const dateStyle = moment.toDateString() === new Date().toDateString() ? undefined : "medium";
  return moment.toLocaleString("en", { dateStyle, timeStyle: "medium", hourCycle: "h23" });
}

export function createTime(timestamp) {
  return element("time", { datetime: timestamp, title: new Date(timestamp).toISOString() }, formatTime(timestamp));
}

// formatName turns an identifier of the API, such as check_failed, into words.
export function formatName(identifier) {
  return identifier.replaceAll("_", " ");
}

// formatHint shows the code spans of a hint as code, and the command that shows a proposal as a link to it.
export function formatHint(hint) {
  return hint.split(/`([^`]+)`/).map((text, index) => {
    const id = /^pgland show ([a-z0-9]{12})$/.exec(text)?.[1];
    return index % 2 === 0 ? text : id ? createProposalLink(id) : element("code", text);
  });
}

export function getTitle(proposal) {
  return proposal.title || "Untitled proposal";
}

export function needsApproval(proposal) {
  return proposal.approval?.state === "pending";
}

export function hasVerdict(proposal) {
  return proposal.state === "landed" || proposal.state === "refused";
}

// describeStrategy tells a migration from a series of key ranges, which have one strategy in the API.
export function describeStrategy({ strategy, series }) {
  return series?.is_migration ? "migration" : strategy;
}

function createLandedBadge({ reverted_by_id: revertedByID, series }) {
  if (series?.reverted_part_count) {
    return createBadge("neutral", `landed, ${formatQuantity(series.reverted_part_count, "part")} undone`);
  }
  return revertedByID ? createBadge("neutral", "landed, then undone") : createBadge("success", "landed");
}

export function createStateBadge(proposal) {
  if (proposal.paused && !needsApproval(proposal)) {
    return createBadge("warning", "paused");
  }
  if (proposal.hold && proposal.land_requested && !needsApproval(proposal)) {
    return createBadge("warning", proposal.hold.freeze ? "frozen" : "scheduled");
  }
  switch (proposal.state) {
    case "landed":
      return createLandedBadge(proposal);
    case "refused":
      return createBadge(proposal.reason === "cancelled" ? "neutral" : "danger", `refused: ${formatName(proposal.reason)}`);
    case "rehearsed":
      return needsApproval(proposal) ? createBadge("warning", "needs approval") : createBadge("active", proposal.land_requested ? "waiting" : "ready to land");
    default:
      return createBadge("active", proposal.state);
  }
}

// describeApproval returns who approved a proposal, or undefined.
export function describeApproval({ approval, state, series }) {
  const approvers = approval?.approvers?.join(", ") ?? approval?.approver;
  // An earlier version's record of a refused proposal does not say whether its approvals were sufficient.
  const isKnownComplete = state !== "refused" || series?.landed_part_count > 0;
  return { approved: isKnownComplete ? `approved by ${approvers}` : `approvals before the refusal: ${approvers}`, automatic: `approved by rule ${approval?.rule}`,
    insufficient: `approvals before the refusal: ${approvers ?? `rule ${approval?.rule}`} (not sufficient)` }[approval?.state];
}

// The promised limit on a customer's wait for a landing.
export const limitMilliseconds = 50;
