// One proposal: its outcome, the reviewer's actions, its file and its report.

import { callAPI, poll } from "./api.js";
import { confirmAction, createCard, element, replaceContent, setPageTitle } from "./dom.js";
import { createDeliveryTable } from "./effects.js";
import { createStateBadge, createTime, describeApproval, formatDuration, formatKeys, formatName, getTitle, hasVerdict, needsApproval, limitMilliseconds } from "./format.js";
import { createChecksCard, createEffectsCard, createRowsCard, createSourceCard, summarizeResult } from "./result.js";
import { createTimelineCard } from "./timeline.js";

const longPollMilliseconds = 5000;
// minPollIntervalMilliseconds limits the requests for a proposal that changes constantly.
const minPollIntervalMilliseconds = 100;
const deliveryIntervalMilliseconds = 2000;
const deliveryLimit = 20;

function createActions(proposal, identity) {
  if (hasVerdict(proposal) || proposal.redacted) {
    return [];
  }
  // The long poll shows the result of an action.
  const createButton = (name, label, tone, dialog, query) => {
    const action = () => callAPI("POST", `/v1/proposals/${proposal.id}/${name}`, query);
    // The query is an attribute too, so that replaceContent never keeps an outdated listener.
    return identity.scopes.includes(name) && element(`button.${tone}`,
      { id: name, "data-query": JSON.stringify([query, dialog]), click: () => confirmAction({ ...dialog, label, tone, action }) }, label);
  };
  const isPending = needsApproval(proposal);
  const summary = summarizeResult(proposal);
  return [
    createButton("cancel", "Cancel proposal", "danger", { title: "Cancel this proposal?", text: "It is refused, and can never land. Its author can submit the file again." }),
    !proposal.land_requested && createButton("land", isPending || !proposal.rehearsal ? "Request landing" : "Land", isPending ? "plain" : "primary", {
      title: "Land this proposal?",
      text: `${summary} It is executed on the primary ${isPending || !proposal.rehearsal ? "as soon as it is rehearsed and approved" : "now"}.`,
    }),
    isPending && !isSubmitter(proposal, identity) && createButton("approve", proposal.land_requested ? "Approve and land" : "Approve", "primary", {
      title: "Approve this proposal?",
      text: `${summary} ${proposal.land_requested ? "Its landing is requested, and starts now." : "It lands when that is requested, which may be at once."}`,
    }, { review_hash: proposal.review_hash }),
  ];
}

function isSubmitter(proposal, identity) {
  return proposal.submitter.toLowerCase() === identity.principal.toLowerCase();
}

function createOutcome(proposal, identity) {
  const { verdict } = proposal;
  const createBanner = (tone, heading, ...lines) =>
    element(`div.banner.${tone}`, { id: "outcome" }, element("strong", heading), lines.map((line) => Boolean(line) && element("p", line)));
  if (verdict?.refusal) {
    const { reason, message, hint, line, sqlstate, table, keys, key_count: keyCount } = verdict.refusal;
    const facts = [line && `line ${line}`, sqlstate && `SQLSTATE ${sqlstate}`, table, keys && formatKeys(keys, keyCount)].filter(Boolean);
    return createBanner(reason === "cancelled" ? "neutral" : "danger", `Refused: ${formatName(reason)}. Nothing was written and no effect was sent.`, message, facts.join(" · "), hint);
  }
  if (verdict) {
    return createBanner("success", "Landed, and confirmed on a majority of the database nodes.",
      `Transaction ${verdict.transaction_id}. The fence lasted ${formatDuration(verdict.fence_ms ?? 0)}.`,
      verdict.fence_ms > limitMilliseconds && `The limit of ${limitMilliseconds} ms applies to a customer's wait. A fence may last longer while nobody waits for it.`);
  }
  if (needsApproval(proposal)) {
    const canApprove = identity.scopes.includes("approve") && !isSubmitter(proposal, identity) && !proposal.redacted;
    return createBanner("warning", `Waiting for ${canApprove ? "your approval" : "approval by another person"}. Nothing is written yet.`,
      `${summarizeResult(proposal)}${proposal.land_requested ? " It lands as soon as it is approved." : ""}`);
  }
  if (proposal.state === "rehearsed") {
    return createBanner("active", "Ready to land. Nothing is written yet.", summarizeResult(proposal));
  }
  return createBanner("active.running", `In progress: ${proposal.state}`, proposal.progress);
}

function createFactsCard(proposal) {
  const { rehearsal } = proposal;
  const facts = [
    ["Submitter", proposal.submitter],
    ["Role", proposal.role],
    ["Approval", describeApproval(proposal)?.replace("approved ", "") ?? (proposal.approval && formatName(proposal.approval.state))],
    ["Strategy", proposal.strategy && `${proposal.strategy}${proposal.state === "landed" ? "" : " (predicted)"}`],
    ["Drift limit", !proposal.redacted && `${proposal.drift_percent ?? 0}% of each count`],
    ["Data as of", rehearsal && [createTime(rehearsal.branch_point.time), ` on ${rehearsal.branch_host}`]],
    ["Reads", rehearsal?.read_tables?.map((table) => element("div", table))],
    ["Expires", proposal.deadline && createTime(proposal.deadline)],
    ["Review hash", proposal.review_hash && element("code", { title: proposal.review_hash }, proposal.review_hash.slice(0, 16))],
  ];
  return createCard("Details", element("dl", facts.map(([name, value]) => Boolean(value) && [element("dt", name), element("dd", value)])));
}

function pollDeliveries(container, id, identity) {
  return poll(deliveryIntervalMilliseconds, async () => {
    const page = await callAPI("GET", "/v1/deliveries", { proposal_id: id, limit: deliveryLimit });
    replaceContent(container, page.deliveries.length > 0 && createCard("Deliveries", createDeliveryTable(page.deliveries, identity),
      Boolean(page.next_after_id) && element("p.page-links", element("a", { href: `/effects?proposal_id=${id}` }, "All deliveries"))));
    return page.deliveries.some(({ state }) => state !== "delivered");
  });
}

export async function showProposal(content, identity) {
  const path = `/v1${location.pathname}`;
  const [heading, outcome, source, report, deliveries, sidebar] = [
    element("div.heading"), element("div", { "aria-live": "polite" }), element("div"), element("div"), element("div"), element("aside"),
  ];
  replaceContent(content, heading, outcome, element("div.columns", element("div", source, report, deliveries), sidebar));

  let shown;
  await poll(minPollIntervalMilliseconds, async () => {
    const proposal = await callAPI("GET", path, shown && { version: shown.version, wait_ms: longPollMilliseconds });
    if (proposal.version === shown?.version && proposal.state === shown.state) {
      return true;
    }
    const { events } = await callAPI("GET", "/v1/audit-events", { proposal_id: proposal.id });
    setPageTitle(getTitle(proposal));
    replaceContent(heading,
      element("div", element("h1", getTitle(proposal)), element("p", createStateBadge(proposal), element("span.muted.identifier", proposal.id))),
      element("div.actions", createActions(proposal, identity)));
    replaceContent(outcome, createOutcome(proposal, identity));
    if (!shown || hasVerdict(proposal)) { // The file can have a megabyte, and only a refusal marks a line.
      replaceContent(source, createSourceCard(proposal));
    }
    replaceContent(report, createRowsCard(proposal), createChecksCard(proposal), createEffectsCard(proposal));
    replaceContent(sidebar, createFactsCard(proposal), createTimelineCard(proposal, events));
    shown = proposal;
    return !hasVerdict(proposal);
  });
  if (shown.state === "landed") {
    await pollDeliveries(deliveries, shown.id, identity);
  }
}
