// The audit trail.

import { callAPI, poll } from "./api.js";
import { createCard, createPageLinks, createProposalLink, createTable, element, replaceContent, setPageTitle } from "./dom.js";
import { createTime, formatCount, formatName, formatQuantity } from "./format.js";

const intervalMilliseconds = 5000;
const shownHashLength = 16;

function formatDetail(name, value) {
  if (name === "counts") {
    return value.map(({ target, kind, count }) => `${target} ${kind === "effects" ? formatQuantity(count, "effect") : `${formatCount(count)} ${kind}`}`).join(", ");
  }
  return name.endsWith("_hash") ? value.slice(0, shownHashLength) : [value].flat().join(", ") || "none";
}

function createRow({ occurred_at: time, action, actor, proposal_id: proposalID, details }) {
  return element("tr",
    element("td", createTime(time)),
    element("td.state", formatName(action)),
    element("td.state", actor ? element("a", { href: `/audit?${new URLSearchParams({ actor })}` }, actor) : element("span.muted", "pgland")),
    element("td.identifier", proposalID && createProposalLink(proposalID)),
    element("td", Object.entries(details).map(([name, value]) => element("span.detail", element("span.muted", `${formatName(name)} `), formatDetail(name, value)))));
}

export function showAudit(content) {
  setPageTitle("Audit trail");
  const query = new URLSearchParams(location.search);
  const list = element("div");
  replaceContent(content, element("h1", "Audit trail"), list);
  return poll(intervalMilliseconds, async () => {
    const page = await callAPI("GET", "/v1/audit-events", { actor: query.get("actor"), before_id: query.get("before_id") });
    replaceContent(list, createCard(query.has("actor") ? "Events of one actor" : "All events",
      createTable(["Time", "Action", "Actor", "Proposal", "Details"], page.events.map(createRow), "No events."), createPageLinks("before_id", page.next_before_id)));
  });
}
