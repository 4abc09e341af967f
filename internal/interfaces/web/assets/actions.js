// The buttons of a proposal's page.

import { callAPI } from "./api.js";
import { describeDelay, describeRefusalScope, loadProposal } from "./dependencies.js";
import { confirmAction, element } from "./dom.js";
import { formatName, formatTime, hasVerdict, needsApproval } from "./format.js";
import { createReasonField, createTimeFields, listHolds } from "./holds.js";
import { hasStoredRows, summarizeResult } from "./result.js";

// actionScopes has the actions whose scope has another name.
const actionScopes = { reject: "approve", pause: "cancel", resume: "land", reschedule: "land", undo: "submit" };

// undoRequests has the submission for each proposal, so that a repeated one creates no second proposal.
const undoRequests = new Map();

async function submitUndo(id) {
  if (!undoRequests.has(id)) {
    const { source } = await callAPI("GET", `/v1/proposals/${id}/undo`);
    undoRequests.set(id, { source, key: crypto.getRandomValues(new Uint32Array(4)).join("-") });
  }
  const { source, key } = undoRequests.get(id);
  const submitted = await callAPI("POST", "/v1/proposals", {}, { "Content-Type": "application/sql", "Idempotency-Key": key }, source);
  undoRequests.delete(id);
  location.assign(`/proposals/${submitted.id}`);
}

function createRejectionField() {
  const input = element("textarea", { id: "reason", "aria-label": "Reason", placeholder: "Reason", maxlength: 1000 });
  return { input, getQuery: () => ({ reason: input.value }) };
}

// fieldConstructors has the actions whose dialog has inputs.
const fieldConstructors = { reject: createRejectionField, override: createReasonField, land: createTimeFields, reschedule: createTimeFields, listHolds };

// refusalReasons has the reason with which each action refuses a proposal.
const refusalReasons = { cancel: "cancelled", reject: "rejected" };

async function runAction(id, name, query) {
  if (name === "undo") {
    return submitUndo(id);
  }
  if (name === "reject" && !query.reason.trim()) {
    throw new Error("Enter a reason for the author.");
  }
  const { state, reason } = await callAPI("POST", `/v1/proposals/${id}/${name === "reschedule" ? "land" : name}`, query);
  if (name === "forget") {
    location.reload(); // The long poll would wait for a new version.
  } else if (refusalReasons[name] && state === "landed") {
    throw new Error("The proposal has already landed.");
  } else if (refusalReasons[name] && state === "refused" && reason !== refusalReasons[name]) {
    throw new Error(`The proposal was already refused for another reason: ${formatName(reason)}.`);
  }
}

// describeLanding says when the proposal, as given, is executed.
function describeLanding(proposal) {
  const missingSteps = [!proposal.rehearsal && "rehearsed", (needsApproval(proposal) || !proposal.rehearsal) && "approved"].filter(Boolean).join(" and ");
  const delay = describeDelay(proposal);
  if (!proposal.land_requested) {
    return `${missingSteps ? `It must still be ${missingSteps}. ` : ""}${delay ?? "It lands when that is requested, which may be at once."}`;
  }
  if (delay) {
    return `${missingSteps ? `It must still be ${missingSteps}. ` : ""}${delay}`;
  }
  return `It is executed on the primary ${missingSteps ? `as soon as it is ${missingSteps}` : "now"}.`;
}

// describeLandingRequest is describeLanding after a request with startTime, which can be undefined.
function describeLandingRequest(proposal, startTime) {
  // The request ends a hold for a restart. The server has computed the times and windows for the previous start time.
  const holds = listHolds(proposal.hold).filter(({ cause }) => cause === "freeze" || (cause !== "restart" && !startTime));
  const landing = describeLanding({ ...proposal, land_requested: true, hold: joinHolds(holds, startTime) });
  return startTime ? `${startTime > Date.now() ? "" : `${formatTime(startTime)} has passed. `}${landing} A landing window can delay it further.` : landing;
}

// describeOverride is describeLanding without the freeze and the windows.
function describeOverride(proposal) {
  const holds = listHolds(proposal.hold).filter(({ cause }) => cause === "restart");
  return describeLanding({ ...proposal, hold: joinHolds(holds, new Date(proposal.landing_times?.at)) });
}

// joinHolds returns holds as one, followed by startTime if that is in the future.
function joinHolds(holds, startTime) {
  return holds.reduceRight((next, hold) => ({ ...hold, next }), startTime > Date.now() ? { cause: "time", until: startTime } : undefined);
}

function listFinishedActions(proposal) {
  return [
    Boolean(proposal.source) && {
      name: "forget", label: "Forget", tone: "danger",
      title: "Remove this proposal's row values and file?", text: "This is permanent, and the proposal can no longer be undone. Its counts, verdict and audit trail stay.",
    },
    proposal.state === "landed" && !proposal.reverted_by_id && !proposal.is_erasure && hasStoredRows(proposal) && {
      name: "undo", label: "Propose an undo", tone: "plain",
      title: "Submit a proposal that reverts this one?", text: "It is rehearsed and reviewed like any other. Effects are not reverted.",
    },
  ];
}

function describeApprovalAction(proposal, identity) {
  const isLastApprover = (proposal.approval.unmet_requirements ?? []).every(({ missing_approver_count: count, members }) => count === 1 && (!members || includesPerson(members, identity)));
  const delay = describeDelay(proposal);
  const landing = delay ?? (proposal.land_requested ? `Its landing is requested, and starts ${isLastApprover ? "now" : "then"}.` : "It lands when that is requested, which may be at once.");
  return {
    name: "approve", label: proposal.land_requested && isLastApprover && !delay ? "Approve and land" : "Approve", tone: "primary", query: { review_hash: proposal.review_hash },
    title: "Approve this proposal?", text: `${summarizeResult(proposal)} ${isLastApprover ? "" : "It needs a further approval after yours. "}${landing}`,
  };
}

function listOpenActions(proposal, identity, startTime) {
  const isPending = needsApproval(proposal);
  const summary = summarizeResult(proposal);
  const refusalScope = describeRefusalScope(proposal);
  return [
    {
      name: "cancel", label: "Cancel proposal", tone: "danger", title: "Cancel this proposal?",
      text: proposal.series || proposal.part ? refusalScope : `It is refused, and can never land. Its author can submit the file again. ${refusalScope}`,
    },
    !isSubmitter(proposal, identity) && { name: "reject", label: "Reject", tone: "danger", title: "Reject this proposal?", text: `It is refused, and its author sees your reason. ${refusalScope}` },
    proposal.paused
      ? { name: "resume", label: "Resume", tone: "plain", title: "Resume this landing?", text: "It continues where it stopped." }
      : ["shadow", "series"].includes(proposal.strategy) && proposal.land_requested &&
        { name: "pause", label: "Pause", tone: "plain", title: "Pause this landing?", text: "A part or a swap that has begun can still commit. The proposal's deadline keeps running." },
    proposal.hold && proposal.hold.cause !== "time" && !proposal.part && {
      name: "override", label: "Override", tone: "danger", query: { freeze_id: proposal.hold.freeze?.id },
      title: "Exempt this proposal from the landing windows and the current freeze?", text: `${summary} ${describeOverride(proposal)}`,
    },
    proposal.land_requested && (proposal.hold || isPending) && !proposal.part && {
      name: "reschedule", label: "Change times", tone: "plain", title: "Change the times of this landing?", text: `An empty field keeps its time. ${describeLandingRequest(proposal, startTime)}`,
    },
    !proposal.land_requested && {
      name: "land", label: isPending || !proposal.rehearsal ? "Request landing" : "Land", tone: isPending ? "plain" : "primary",
      title: "Land this proposal?", text: `${summary} ${describeLandingRequest(proposal, startTime)}`,
    },
    isPending && !findApprovalBlocker(proposal, identity) && describeApprovalAction(proposal, identity),
  ];
}

// listActions returns what identity can do. startTime is the time that the open dialog has for the landing, or undefined.
function listActions(proposal, identity, startTime) {
  const actions = proposal.redacted ? [] : hasVerdict(proposal) ? listFinishedActions(proposal) : listOpenActions(proposal, identity, startTime);
  return actions.filter((action) => action && identity.scopes.includes(actionScopes[action.name] ?? action.name));
}

// shownProposal is the record from which the open dialog gets its text, and updateDialog replaces that text.
let shownProposal;
let updateDialog = () => {};

// openDialog keeps the query of opened, so an approval applies only to what the reviewer saw.
function openDialog(opened, identity) {
  const { input, getQuery, getStartTime } = fieldConstructors[opened.name]?.() ?? {};
  let shown = opened;
  const action = async () => {
    const query = { ...opened.query, ...getQuery?.() };
    updateDialog();
    // A hold and other persons' approvals can change before the next poll.
    const confirmedText = shown.text;
    shownProposal = await loadProposal(shownProposal.id);
    updateDialog();
    if (shown.text !== confirmedText) {
      throw new Error("The proposal has changed, and nothing was done. Read the new text, and confirm again.");
    }
    await runAction(shownProposal.id, opened.name, query);
  };
  const replaceDialog = confirmAction({ ...opened, input, action });
  updateDialog = () => {
    shown = listActions(shownProposal, identity, getStartTime?.()).find(({ name }) => name === opened.name) ?? shown;
    replaceDialog(shown);
  };
  [input ?? []].flat().forEach((node) => node.addEventListener("input", updateDialog));
}

// createActions also updates the open dialog. The long poll shows the result of an action.
export function createActions(proposal, identity) {
  shownProposal = proposal;
  updateDialog();
  // The action is an attribute too, so that replaceContent never keeps an outdated listener.
  return listActions(proposal, identity).map((action) =>
    element(`button.${action.tone}`, { id: action.name, "data-query": JSON.stringify(action), click: () => openDialog(action, identity) }, action.label));
}

function includesPerson(names, identity) {
  return names.some((name) => name?.toLowerCase() === identity.principal.toLowerCase());
}

function isSubmitter(proposal, identity) {
  return includesPerson([proposal.submitter], identity);
}

// findApprovalBlocker says why identity cannot approve proposal, or returns undefined.
export function findApprovalBlocker(proposal, identity) {
  return [
    [isSubmitter(proposal, identity), "you submitted it"],
    [includesPerson([proposal.acts_for], identity), "its submitter acts for you"],
    [includesPerson(proposal.approval?.approvers ?? [], identity), "you have already approved it"],
    [identity.kind === "agent", "only a person can approve"],
    [!identity.scopes.includes("approve"), "your token lacks the scope approve"],
    [proposal.redacted, `your role is not a member of ${proposal.role}`],
  ].find(([applies]) => applies)?.[1];
}
