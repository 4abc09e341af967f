// The proposals that one waits for, and those that wait for it.

import { callAPI } from "./api.js";
import { createProposalLink, element } from "./dom.js";
import { createStateBadge, formatQuantity, getTitle, hasVerdict } from "./format.js";
import { describeHold } from "./holds.js";

// loadProposal returns the record with its predecessor.
export async function loadProposal(id, query) {
  const proposal = await callAPI("GET", `/v1/proposals/${id}`, query);
  return { ...proposal, predecessor: await loadPredecessor(proposal) };
}

// loadPredecessor returns the proposal that must land before the open proposal, unless it has landed.
async function loadPredecessor(proposal) {
  if (!proposal.after_id || proposal.part || hasVerdict(proposal)) {
    return undefined;
  }
  const predecessor = await callAPI("GET", `/v1/proposals/${proposal.after_id}`);
  return predecessor.state === "landed" ? undefined : predecessor;
}

// describeDelay says what keeps a proposal from landing once it is requested and approved, or returns undefined.
export function describeDelay({ paused, predecessor, hold }) {
  const conditions = [paused && "it is resumed", predecessor && `"${getTitle(predecessor)}" has landed`, hold && describeHold(hold)].filter(Boolean);
  return conditions.length > 0 ? `It ${paused ? "is paused, and " : ""}lands only after ${conditions.join(" and ")}.` : undefined;
}

// describeRefusalScope says what else a cancellation or a rejection ends, and what stays.
export function describeRefusalScope({ series, part, dependent_count: dependentCount }) {
  return [
    part && "This ends the whole series.",
    (series || part) && "No further part lands. The parts that have landed stay.",
    dependentCount && `This also refuses ${formatQuantity(dependentCount, "proposal")} that must land after it.`,
  ].filter(Boolean).join(" ");
}

export function createDependenciesBanner(proposal) {
  const { predecessor } = proposal;
  const successorIDs = hasVerdict(proposal) ? undefined : proposal.successor_ids;
  return (predecessor || successorIDs) && element("div.banner.neutral", { id: "dependencies" },
    predecessor && element("p", "It depends on ", createProposalLink(predecessor.id, getTitle(predecessor)), " ", createStateBadge(predecessor)),
    successorIDs && element("p", "Waiting for this proposal:", successorIDs.map((id) => [" ", createProposalLink(id)])));
}
