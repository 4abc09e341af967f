// The freeze, the landing windows, and a proposal's requested times.

import { callAPI, poll } from "./api.js";
import { confirmAction, createCard, createTable, element, replaceContent, setPageTitle } from "./dom.js";
import { createTime, formatTime } from "./format.js";

const intervalMilliseconds = 2000;

// describeHold completes the phrase "It lands only after".
export function describeHold(hold) {
  return listHolds(hold).map(describeCause).join(", and ");
}

// listHolds returns hold, which can be undefined, and those that remain after it.
export function listHolds(hold) {
  return hold ? [hold, ...listHolds(hold.next)] : [];
}

function describeCause({ cause, until, windows, freeze }) {
  switch (cause) {
    case "freeze":
      return `the freeze by ${freeze.principal} has ended`;
    case "restart":
      return "another \"pgland land\", because PostgreSQL restarted unobserved";
    case "requirement":
      return "it has the approvers of a new requirement";
    case "time":
      return `its requested time, ${formatTime(until)}`;
    case "window":
      return `its landing window (${windows.join(", ")}) opens at ${formatTime(until)}`;
    default:
      return "an override, because its landing windows and requested times have no time in common";
  }
}

export function listHoldFacts({ landing_times: times, override }) {
  return [
    ["Land at", times?.at && createTime(times.at)],
    ["Land before", times?.before && createTime(times.before)],
    ["Override", override && `by ${override.principal}: ${override.reason}`],
  ];
}

// createReasonField returns a dialog's input, and the function that reads it as a query.
export function createReasonField() {
  const input = element("input", { id: "reason", "aria-label": "Reason", placeholder: "Reason, which everyone can read", maxlength: 1000 });
  const getQuery = () => {
    if (!input.value.trim()) {
      throw new Error("Enter a reason.");
    }
    return { reason: input.value };
  };
  return { input, getQuery };
}

// createTimeFields is like createReasonField. The times are in the browser's time zone.
export function createTimeFields() {
  const fields = [["at", "Not before"], ["before", "Refuse unless landed by"]].map(([name, label]) => ({
    name, label, input: element("input", { id: `land-${name}`, type: "datetime-local" }),
  }));
  const getQuery = () => {
    if (fields.some(({ input }) => input.validity.badInput)) {
      throw new Error("Enter both the date and the time, or neither.");
    }
    return Object.fromEntries(fields.filter(({ input }) => input.value).map(({ name, input }) => [name, new Date(input.value).toISOString()]));
  };
  const getStartTime = () => (fields[0].input.value ? new Date(fields[0].input.value) : undefined);
  return { input: fields.map(({ label, input }) => element("p", element("label", `${label} (optional) `, input))), getQuery, getStartTime };
}

export function createFreezeBanner(freeze) {
  return freeze && element("p.banner.warning.problem", { id: "freeze-banner" },
    `Landings are frozen by ${freeze.principal} since `, createTime(freeze.frozen_at), `: ${freeze.reason}`);
}

function createFreezeButton(freeze) {
  const [name, label, title, text] = freeze
    ? ["unfreeze", "Unfreeze", "End the freeze?", "The requested and approved proposals then start to land."]
    : ["freeze", "Freeze", "Freeze all landings?", "Landings in progress stop, and start again after the freeze. Only an override exempts a proposal."];
  const openDialog = () => {
    const { input, getQuery } = createReasonField();
    confirmAction({ title, text, label, input, action: () => callAPI("POST", `/v1/${name}`, { ...getQuery(), freeze_id: freeze?.id }) });
  };
  return element("button.danger", { id: name, "data-query": freeze?.id ?? "", click: openDialog }, label);
}

function createWindowRow({ name, tables, days, start, end, time_zone: timeZone }) {
  return element("tr", [name, tables.join(", "), days.join(", "), `${start} to ${end} ${timeZone}`].map((text) => element("td", text)));
}

export function showSchedule(content, identity) {
  setPageTitle("Schedule");
  const cards = element("div");
  replaceContent(content, element("h1", "Schedule"), cards);
  return poll(intervalMilliseconds, async () => {
    const { freeze, windows = [] } = await callAPI("GET", "/v1/status");
    replaceContent(cards,
      createCard("Freeze", element("p", freeze ? `Frozen by ${freeze.principal}: ${freeze.reason}` : "Landings are not frozen."),
        identity.scopes.includes("freeze") && element("p", createFreezeButton(freeze))),
      createCard("Landing windows", createTable(["Window", "Tables", "Days", "Hours"], windows.map(createWindowRow), "There are no windows, so proposals can land at any time.")));
  });
}
