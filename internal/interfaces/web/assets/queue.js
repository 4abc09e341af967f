// The open proposals, and those with a verdict.

import { callAPI, poll } from "./api.js";
import { createCard, createFilterForm, createPageLinks, createProposalLink, createTable, element, replaceContent, setPageTitle } from "./dom.js";
import { createStateBadge, createTime, describeApproval, describeStrategy, formatQuantity, getTitle, needsApproval } from "./format.js";

const intervalMilliseconds = 2000;

// Each section is paged by itself, under the query parameter with its name.
const sections = [
  { name: "review", heading: "Waiting for a decision or another proposal", states: ["rehearsed"], limit: 100, emptyText: "No proposal is waiting." },
  { name: "running", heading: "In progress", states: ["queued", "rehearsing", "sealing", "landing"], limit: 50, emptyText: "No proposal is in progress." },
  { name: "finished", heading: "Verdicts", states: ["landed", "refused"], order: "verdict", limit: 25, emptyText: "No proposal has a verdict yet." },
];

function createRow(proposal) {
  return element("tr",
    element("td.title", createProposalLink(proposal.id, getTitle(proposal)), element("div.muted.identifier", proposal.id)),
    element("td", createStateBadge(proposal), element("div.muted", proposal.progress ?? describeApproval(proposal))),
    element("td", proposal.submitter, element("div.muted", `role ${proposal.role}`)),
    element("td", describeStrategy(proposal), proposal.series && element("div.muted", `not atomic, ${formatQuantity(proposal.series.landed_part_count, "part")} landed`)),
    element("td", createTime(proposal.submitted_at)));
}

async function loadSection({ name, heading, states, order, limit, emptyText }) {
  const query = new URLSearchParams(location.search);
  const state = states.filter((candidate) => candidate === (query.get("state") ?? candidate));
  if (state.length === 0) {
    return undefined;
  }
  const filter = { title: query.get("title"), table: query.get("table"), submitter: query.get("submitter"), series: query.get("series"), needs_approval: query.has("approval") || null };
  const isFiltered = Object.values(filter).some(Boolean) || state.length < states.length;
  const page = await callAPI("GET", "/v1/proposals", { ...filter, state, order, limit, cursor: query.get(name) });
  const rows = page.proposals.toSorted((a, b) => needsApproval(b) - needsApproval(a)).map(createRow);
  return createCard(heading, createTable(["Proposal", "State", "Submitter", "Strategy", "Submitted"], rows, isFiltered ? "No proposal in this state matches the search." : emptyText), createPageLinks(name, page.next_cursor));
}

export function showQueue(content) {
  const seriesID = new URLSearchParams(location.search).get("series");
  setPageTitle(seriesID ? "Parts" : "Queue");
  const list = element("div.queue");
  const form = createFilterForm([["title", "Title or ID"], ["table", "Table, by its whole name"], ["submitter", "Submitter"], ["state", "Any state", sections.flatMap(({ states }) => states)], ["approval", "Any approval", ["pending"]]]);
  form.append(element("input", { type: "hidden", name: "series", value: seriesID ?? "" }));
  replaceContent(content, element("h1", seriesID ? ["Parts of series ", createProposalLink(seriesID)] : "Queue"), form, list);
  return poll(intervalMilliseconds, async () => replaceContent(list, await Promise.all(sections.map(loadSection))));
}
