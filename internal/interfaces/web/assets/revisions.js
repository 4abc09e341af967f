// The revisions of a change, and other proposals with the same file.

import { callAPI } from "./api.js";
import { createCard, createProposalLink, element } from "./dom.js";

const maxDiffLineCount = 1000;
const diffHeaderLineCount = 3;
const lineSelectors = new Map([["+", "div.added"], ["-", "div.removed"], ["@", "div.muted"]]);

export function listReferenceFacts({ revision, ticket_url: ticketURL }) {
  return [
    ["Change", revision && `${revision.change_key}, revision ${revision.number}`],
    ["Replaces", revision?.previous_id && createProposalLink(revision.previous_id)],
    ["Replaced by", revision?.next_id && createProposalLink(revision.next_id)],
    ["Ticket", ticketURL && element("a", { id: "ticket", href: ticketURL, rel: "noreferrer" }, ticketURL)],
  ];
}

export function createDuplicatesBanner({ duplicates }) {
  return duplicates && element("div.banner.warning",
    element("strong", "Other proposals have the same file, and each that lands applies it again."),
    duplicates.map(({ id, has_landed: hasLanded }) => element("p", createProposalLink(id), hasLanded ? " has landed." : " is open.")));
}

function createDiffLines(text) {
  const lines = text.split(/\r?\n/).slice(diffHeaderLineCount, -1);
  return [
    element("div.diff.scroll", lines.slice(0, maxDiffLineCount).map((line) => element(lineSelectors.get(line[0]) ?? "div", line))),
    lines.length > maxDiffLineCount && element("p.empty", `${lines.length - maxDiffLineCount} more lines are not shown. \`pgland diff\` prints all.`),
  ];
}

export async function loadDiffCard({ id, revision, redacted }) {
  if (!revision?.previous_id || redacted) {
    return false;
  }
  const heading = `Changes since revision ${revision.number - 1}`;
  try {
    const { text } = await callAPI("GET", `/v1/proposals/${id}/diff`);
    return createCard(heading, text ? createDiffLines(text) : element("p.empty", "The file is unchanged."));
  } catch (error) {
    return createCard(heading, element("p.empty", error.message));
  }
}
