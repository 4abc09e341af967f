// The buttons of a proposal's page.

import { callAPI } from "./api.js";
import { describeDelay, describeRefusalScope } from "./dependencies.js";
import { confirmAction, element } from "./dom.js";
import { formatName, hasVerdict, needsApproval } from "./format.js";
import { createReasonField, createTimeFields } from "./holds.js";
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
const fieldConstructors = { reject: createRejectionField, override: createReasonField, land: createTimeFields, reschedule: createTimeFields };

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
    location.reload(); // The long poll has ended with the verdict.
  } else if (refusalReasons[name] && state === "landed") {
    throw new Error("The proposal has already landed.");
  } else if (refusalReasons[name] && state === "refused" && reason !== refusalReasons[name]) {
    throw new Error(`The proposal was already refused for another reason: ${formatName(reason)}.`);
  }
}

export function createActions(proposal, identity) {
  if (proposal.redacted) {
    return [];
  }
  // The long poll shows the result of an action.
  const createButton = (name, label, tone, dialog, query) => {
    const openDialog = () => {
      const { input, getQuery } = fieldConstructors[name]?.() ?? {};
      confirmAction({ ...dialog, label, tone, input, action: () => runAction(proposal.id, name, { ...query, ...getQuery?.() }) });
    };
    // The query is an attribute too, so that replaceContent never keeps an outdated listener.
    return identity.scopes.includes(actionScopes[name] ?? name) &&
      element(`button.${tone}`, { id: name, "data-query": JSON.stringify([query, dialog]), click: openDialog }, label);
  };
  if (hasVerdict(proposal)) {
    return [
      Boolean(proposal.source) && createButton("forget", "Forget", "danger", {
        title: "Remove this proposal's row values and file?", text: "This is permanent, and the proposal can no longer be undone. Its counts, verdict and audit trail stay.",
      }),
      proposal.state === "landed" && !proposal.reverted_by_id && hasStoredRows(proposal) && createButton("undo", "Propose an undo", "plain", {
        title: "Submit a proposal that reverts this one?", text: "It is rehearsed and reviewed like any other. Effects are not reverted.",
      }),
    ];
  }
  const isPending = needsApproval(proposal);
  const isLastApprover = (proposal.approval?.unmet_requirements ?? []).every(({ missing_approver_count: count, members }) => count === 1 && (!members || includesPerson(members, identity)));
  const summary = summarizeResult(proposal);
  const delay = describeDelay(proposal);
  const refusalScope = describeRefusalScope(proposal);
  return [
    createButton("cancel", "Cancel proposal", "danger", {
      title: "Cancel this proposal?",
      text: proposal.series || proposal.part ? refusalScope : `It is refused, and can never land. Its author can submit the file again. ${refusalScope}`,
    }),
    !isSubmitter(proposal, identity) && createButton("reject", "Reject", "danger", { title: "Reject this proposal?", text: `It is refused, and its author sees your reason. ${refusalScope}` }),
    proposal.paused
      ? createButton("resume", "Resume", "plain", { title: "Resume this landing?", text: "It continues where it stopped." })
      : ["shadow", "series"].includes(proposal.strategy) && proposal.land_requested &&
        createButton("pause", "Pause", "plain", { title: "Pause this landing?", text: "A part or a swap that has begun can still commit. The proposal's deadline keeps running." }),
    proposal.hold && proposal.hold.cause !== "time" && !proposal.part && createButton("override", "Override", "danger", {
      title: "Exempt this proposal from the landing windows and the current freeze?", text: `${summary} It still needs its approvals and its landing request.`,
    }, { freeze_id: proposal.hold.freeze?.id }),
    proposal.land_requested && (proposal.hold || isPending) && !proposal.part && createButton("reschedule", "Change times", "plain", {
      title: "Change the times of this landing?", text: "An empty field keeps its time.",
    }),
    !proposal.land_requested && createButton("land", isPending || !proposal.rehearsal ? "Request landing" : "Land", isPending ? "plain" : "primary", {
      title: "Land this proposal?",
      text: delay ? `${summary} ${delay}` : `${summary} It is executed on the primary ${isPending || !proposal.rehearsal ? "as soon as it is rehearsed and approved" : "now"}.`,
    }),
    isPending && !findApprovalBlocker(proposal, identity) && createButton("approve", proposal.land_requested && isLastApprover && !delay ? "Approve and land" : "Approve", "primary", {
      title: "Approve this proposal?",
      text: `${summary} ${isLastApprover ? "" : "It needs a further approval after yours. "}${delay ?? (proposal.land_requested ? `Its landing is requested, and starts ${isLastApprover ? "now" : "then"}.` : "It lands when that is requested, which may be at once.")}`,
    }, { review_hash: proposal.review_hash }),
  ];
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
    [!identity.scopes.includes("approve"), "your token lacks the scope approve"],
    [proposal.redacted, `your role is not a member of ${proposal.role}`],
  ].find(([applies]) => applies)?.[1];
}
