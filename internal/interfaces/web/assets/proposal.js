// One proposal: its outcome, its file and its report.

import { createActions, findApprovalBlocker } from "./actions.js";
import { callAPI, poll } from "./api.js";
import { createDependenciesBanner, describeDelay, loadProposal } from "./dependencies.js";
import { createCard, createProposalLink, element, replaceContent, setPageTitle } from "./dom.js";
import { createDeliveryTable } from "./effects.js";
import { createStateBadge, createTime, describeApproval, describeStrategy, formatDuration, formatHint, formatKeys, formatName, formatQuantity, getTitle, hasVerdict, needsApproval, limitMilliseconds } from "./format.js";
import { listHoldFacts } from "./holds.js";
import { createChecksCard, createEffectsCard, createRowsCard, createSourceCard, summarizeResult } from "./result.js";
import { createDuplicatesBanner, listReferenceFacts, loadDiffCard } from "./revisions.js";
import { createSeriesBanner, createSeriesCard, describeRefusedWrites, describeSeriesProgress } from "./series.js";
import { createTimelineCard } from "./timeline.js";

const longPollMilliseconds = 5000;
// minPollIntervalMilliseconds limits the requests for a proposal that changes constantly.
const minPollIntervalMilliseconds = 100;
const deliveryIntervalMilliseconds = 2000;
const deliveryLimit = 20;

function describeRequirement({ name, missing_approver_count: count, group, members }) {
  return `The requirement ${name} needs ${formatQuantity(count, "more approver")}${group ? `, including a member of ${group} (${members.join(", ")})` : ""}.`;
}

function createOutcome(proposal, identity, events) {
  const { verdict } = proposal;
  const findActor = (action) => events.find((event) => event.action === action)?.actor;
  const createBanner = (tone, heading, ...lines) =>
    element(`div.banner.${tone}`, { id: "outcome" }, element("strong", heading), lines.map((line) => Boolean(line) && element("p", line)));
  if (verdict?.refusal) {
    const { reason, message, hint, line, sqlstate, table, keys, key_count: keyCount } = verdict.refusal;
    const facts = [line && `line ${line}`, sqlstate && `SQLSTATE ${sqlstate}`, table, keys && formatKeys(keys, keyCount)].filter(Boolean);
    return createBanner(reason === "cancelled" ? "neutral" : "danger", `Refused: ${formatName(reason)}. ${describeRefusedWrites(proposal)}`, message, facts.join(" · "), hint && formatHint(hint));
  }
  if (verdict) {
    return createBanner(proposal.reverted_by_id ? "neutral" : "success", "Landed, and confirmed on a majority of the database nodes.",
      proposal.reverted_by_id && ["It has been undone by ", createProposalLink(proposal.reverted_by_id), "."],
      !proposal.series && `Transaction ${verdict.transaction_id}. The fence lasted ${formatDuration(verdict.fence_ms ?? 0)}.`,
      verdict.fence_ms > limitMilliseconds && `The limit of ${limitMilliseconds} ms applies to a customer's wait. A fence may last longer while nobody waits for it.`);
  }
  if (needsApproval(proposal)) {
    const blocker = findApprovalBlocker(proposal, identity);
    const { approvers = [], unmet_requirements: requirements = [] } = proposal.approval;
    const lapsedApprover = events.find(({ action, actor }) => action === "approved" && !approvers.some((name) => name.toLowerCase() === actor.toLowerCase()))?.actor;
    return createBanner("warning", `Waiting for ${blocker ? "approval by another person" : "your approval"}. ${proposal.series?.landed_part_count > 0 ? "Its landed parts stay." : "Nothing is written yet."}`,
      `${summarizeResult(proposal)} ${describeDelay(proposal) ?? (proposal.land_requested ? "It lands as soon as it is approved." : "")}`,
      approvers.length > 0 && `Approved so far by ${approvers.join(", ")}.`,
      ...requirements.map(describeRequirement),
      lapsedApprover && `The approval by ${lapsedApprover} no longer counts, because their token has expired, was revoked or has lost access.`,
      blocker && `You cannot approve it, because ${blocker}.`);
  }
  if (proposal.state === "rehearsed" && !proposal.land_requested) {
    return createBanner("active", "Ready to land. Nothing is written yet.", summarizeResult(proposal), describeDelay(proposal));
  }
  if (proposal.paused) {
    return createBanner("warning", findActor("paused") ? `Paused by ${findActor("paused")}.` : "Paused.", describeSeriesProgress(proposal), proposal.progress);
  }
  if (proposal.state === "rehearsed") {
    return createBanner("active", "Waiting. Nothing is written yet.", describeDelay(proposal) ?? proposal.progress);
  }
  if (proposal.hold) {
    return createBanner("warning", "Waiting.", describeSeriesProgress(proposal), proposal.progress);
  }
  return createBanner("active.running", `In progress: ${proposal.state}`, describeSeriesProgress(proposal), proposal.progress);
}

function createRiskBanner(proposal) {
  const { chance, risk } = proposal.rehearsal?.plan ?? {};
  return risk && !hasVerdict(proposal) && element("div.banner.warning",
    element("strong", `Under the current traffic, each try lands with a chance of ${Math.round(100 * chance)}%.`),
    [`Line ${risk.line}: ${risk.message}`, risk.keys && formatKeys(risk.keys), risk.hint].map((line) => Boolean(line) && element("p", line)));
}

function createOverwritesCard(proposal) {
  const risks = proposal.rehearsal?.overwrite_risks;
  return Boolean(risks) && !hasVerdict(proposal) && createCard("Columns at risk",
    element("p", "The proposal is refused if it would lose someone else's write to one of these, unless the file has that line."),
    risks.map((risk) => element("p", element("code", risk.directive), Boolean(risk.has_changed) && element("span.muted", " written during the rehearsal"))));
}

function createFactsCard(proposal) {
  const { rehearsal } = proposal;
  const facts = [
    ["Submitter", proposal.submitter],
    ["Acts for", proposal.acts_for],
    ["Role", proposal.role],
    ["Approval", describeApproval(proposal)?.replace("approved ", "") ?? (proposal.approval && formatName(proposal.approval.state))],
    ["Strategy", proposal.strategy && `${describeStrategy(proposal)}${proposal.state === "landed" || proposal.series || proposal.strategy === "schema" ? "" : " (predicted)"}`],
    ...listReferenceFacts(proposal),
    ...listHoldFacts(proposal),
    ["After", proposal.after_id && [createProposalLink(proposal.after_id), rehearsal?.applied_proposal_ids && ", executed on the branch first"]],
    ["Undoes", proposal.reverts_id && createProposalLink(proposal.reverts_id)],
    ["Undone by", proposal.reverted_by_id && createProposalLink(proposal.reverted_by_id)],
    ["Drift limit", !proposal.redacted && (proposal.drift_max_count ? `each count up to ${proposal.drift_max_count}` : proposal.drift_percent ? `${proposal.drift_percent}% of each count` : "no count may differ")],
    ["Data as of", rehearsal && [createTime(rehearsal.branch_point.time), ` on ${rehearsal.branch_host}`]],
    ["Reads", rehearsal?.read_tables?.map((table) => element("div", table))],
    ["Expires", proposal.deadline && createTime(proposal.deadline)],
    ["Review hash", proposal.review_hash && element("code", { title: proposal.review_hash }, proposal.review_hash.slice(0, 16))],
  ];
  return createCard("Details", element("dl", facts.map(([name, value]) => Boolean(value) && [element("dt", name), element("dd", value)])));
}

// pollDeliveries continues while awaitsRemoval is true, so that no payload stays after it was removed.
function pollDeliveries(container, id, identity, awaitsRemoval) {
  return poll(deliveryIntervalMilliseconds, async () => {
    const isRemovalPending = Boolean(awaitsRemoval());
    const page = await callAPI("GET", "/v1/deliveries", { proposal_id: id, limit: deliveryLimit });
    replaceContent(container, page.deliveries.length > 0 && createCard("Deliveries", createDeliveryTable(page.deliveries, identity),
      Boolean(page.next_after_id) && element("p.page-links", element("a", { href: `/effects?proposal_id=${id}` }, "All deliveries"))));
    return isRemovalPending || page.deliveries.some(({ state }) => state !== "delivered");
  });
}

// getRenderKey includes what can change without a new version of the proposal.
function getRenderKey(proposal) {
  const names = ["version", "state", "progress", "approval", "hold", "successor_ids", "dependent_count", "duplicates", "series", "reverted_by_id", "values_removed", "is_erasure"];
  return JSON.stringify([names.map((name) => proposal[name]), proposal.predecessor?.version]);
}

export async function showProposal(content, identity) {
  const id = location.pathname.split("/")[2];
  const [heading, outcome, diff, source, report, deliveries, sidebar] = [
    element("div.heading"), element("div", { id: "status", tabindex: -1, "aria-live": "polite" }), element("div"), element("div"), element("div"), element("div"), element("aside"),
  ];
  replaceContent(content, heading, outcome, element("div.columns", element("div", diff, source, report, deliveries), sidebar));

  let shown;
  const { promise: verdictShown, resolve: markVerdictShown } = Promise.withResolvers();
  // The poll continues after the verdict, because an undo or the removal of row values can follow.
  const refreshProposal = async () => {
    const proposal = await loadProposal(id, shown && { version: shown.version, wait_ms: longPollMilliseconds });
    if (shown && getRenderKey(proposal) === getRenderKey(shown)) {
      return true;
    }
    const { events } = await callAPI("GET", "/v1/audit-events", { proposal_id: proposal.id });
    const undo = proposal.reverted_by_id && await callAPI("GET", `/v1/proposals/${proposal.reverted_by_id}`);
    setPageTitle(getTitle(proposal));
    replaceContent(heading,
      element("div", element("h1", getTitle(proposal)), element("p", createStateBadge(proposal), element("span.muted.identifier", proposal.id))),
      element("div.actions", createActions(proposal, identity)));
    replaceContent(outcome, createOutcome(proposal, identity, events), createDependenciesBanner(proposal), createSeriesBanner(proposal), createDuplicatesBanner(proposal), createRiskBanner(proposal));
    if (!shown?.rehearsal || hasVerdict(proposal)) { // The file can be large, and only the rehearsal and a refusal mark lines.
      replaceContent(source, createSourceCard(proposal));
    }
    replaceContent(report, createSeriesCard(proposal), createRowsCard(proposal), createOverwritesCard(proposal), createChecksCard(proposal), createEffectsCard(proposal));
    replaceContent(sidebar, createFactsCard(proposal), createTimelineCard(proposal, events, undo));
    if (!shown || proposal.values_removed) {
      replaceContent(diff, await loadDiffCard(proposal));
    }
    shown = proposal;
    if (hasVerdict(proposal)) {
      markVerdictShown();
    }
    return true;
  };
  const showDeliveries = async () => {
    await verdictShown;
    if (shown.state === "landed" || shown.series?.landed_part_count) {
      await pollDeliveries(deliveries, id, identity, () => shown.is_erasure);
    }
  };
  await Promise.all([poll(minPollIntervalMilliseconds, refreshProposal), showDeliveries()]);
}
