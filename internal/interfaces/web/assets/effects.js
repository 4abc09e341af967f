// The deliveries of effects, and an operator's decision about those in doubt.

import { callAPI, poll } from "./api.js";
import { confirmAction, createBadge, createCard, createPageLinks, createProposalLink, createTable, element, replaceContent, setPageTitle } from "./dom.js";
import { formatName, formatQuantity } from "./format.js";
import { createPayload } from "./result.js";

const intervalMilliseconds = 2000;
const stateTones = { pending: "active", delivered: "success", in_doubt: "warning", failed: "danger" };

const sections = [
  { state: "in_doubt", heading: "In doubt", subtitle: "the mail server may have accepted these, so they are not sent again" },
  { state: "failed", heading: "Failed", subtitle: "the mail server rejected these permanently" },
  { state: "pending", heading: "Pending", subtitle: "being sent, or waiting for a retry" },
];

const resolutions = [
  { resolution: "delivered", label: "Mark delivered", title: "Mark this effect as delivered?", text: "It is not sent again. Check the mail server's log first." },
  { resolution: "resend", label: "Send again", title: "Send this effect again?", text: "If the first copy arrived, the recipient gets two." },
];

function createResolveButtons({ id, state, attempt_count: attemptCount, idempotency_key: key }, identity) {
  const canResolve = (state === "in_doubt" || state === "failed") && identity.scopes.includes("resolve") && key !== "";
  return canResolve && element("div.actions", resolutions.map(({ resolution, ...dialog }) => {
    const action = () => callAPI("POST", `/v1/deliveries/${id}/resolve`, { resolution, attempt_count: attemptCount });
    return element("button.small", { "data-resolution": resolution, "data-delivery": id, click: () => confirmAction({ ...dialog, action }) }, dialog.label);
  }));
}

export function createDeliveryTable(deliveries, identity) {
  return createTable(["Effect", "State", "Payload"], deliveries.map((delivery) => element("tr",
    element("td.key", element("code", delivery.idempotency_key), element("div.muted", delivery.destination, Boolean(delivery.proposal_id) && [" · ", createProposalLink(delivery.proposal_id)])),
    element("td.state", createBadge(stateTones[delivery.state], formatName(delivery.state)),
      element("div.muted", formatQuantity(delivery.attempt_count, "attempt"), delivery.resolved_by && `, resolved by ${delivery.resolved_by}`)),
    element("td", createPayload(delivery.payload ?? undefined),
      delivery.state !== "delivered" && element("div.error", delivery.last_error), createResolveButtons(delivery, identity)))), "None.");
}

export function showEffects(content, identity) {
  setPageTitle("Effects");
  const query = new URLSearchParams(location.search);
  const proposalID = query.get("proposal_id");
  const loadSection = async ({ state, heading, subtitle }) => {
    const page = await callAPI("GET", "/v1/deliveries", { state, proposal_id: proposalID, after_id: query.get(state) });
    return createCard([heading, element("span.subtitle", subtitle)], createDeliveryTable(page.deliveries, identity), createPageLinks(state, page.next_after_id));
  };
  const shownSections = proposalID ? [...sections, { state: "delivered", heading: "Delivered" }] : sections;
  const list = element("div");
  replaceContent(content, element("h1", proposalID ? "Effects of one proposal" : "Undelivered effects"), list);
  return poll(intervalMilliseconds, async () => replaceContent(list, await Promise.all(shownSections.map(loadSection))));
}
