// Signs in, and shows the page that the path names. Each link loads a new
// document, so a page's polling needs no cleanup.

import { callAPI, poll, retryTransient, setShownPrincipal } from "./api.js";
import { showAudit } from "./audit.js";
import { createBadge, element, replaceContent } from "./dom.js";
import { showEffects } from "./effects.js";
import { showFences } from "./fences.js";
import { createFreezeBanner, showSchedule } from "./holds.js";
import { showProposal } from "./proposal.js";
import { showQueue } from "./queue.js";
import { showRows } from "./rows.js";
import { showSignIn } from "./sign_in.js";

const statusIntervalMilliseconds = 5000;

const pages = [
  { path: "/", name: "Queue", show: showQueue },
  { path: "/effects", name: "Effects", show: showEffects },
  { path: "/fences", name: "Fences", show: showFences },
  { path: "/schedule", name: "Schedule", show: showSchedule },
  { path: "/audit", name: "Audit", show: showAudit },
];
const content = document.getElementById("content");

function showNavigation(unresolvedCount) {
  replaceContent(document.getElementById("navigation"), pages.map(({ path, name }) =>
    element("a", { href: path, "aria-current": path === location.pathname && "page" },
      name, path === "/effects" && unresolvedCount > 0 && createBadge("warning", unresolvedCount))));
}

function showIdentity(identity) {
  const errorText = element("span.error", { role: "alert" });
  const signOut = () => callAPI("DELETE", "/session").then(() => location.reload(), (error) => replaceContent(errorText, `You are still signed in: ${error.message}`));
  replaceContent(document.getElementById("identity"), errorText,
    element("span", identity.principal, element("span.muted", ` · role ${identity.role}`)),
    element("button.small", { id: "sign-out", click: signOut }, "Sign out"));
}

async function refreshStatus() {
  const status = await callAPI("GET", "/v1/status");
  showNavigation(status.effects.in_doubt + status.effects.failed);
  replaceContent(document.getElementById("problems"), createFreezeBanner(status.freeze), status.problems.map((problem) =>
    element("p.banner.warning.problem", problem.split("`").map((part, index) => (index % 2 ? element("code", part) : part)))));
}

let identity;
try {
  identity = await retryTransient(() => callAPI("GET", "/v1/identity"));
  setShownPrincipal(identity.principal);
  showIdentity(identity);
  showNavigation(0);
  const show = pages.find(({ path }) => path === location.pathname)?.show ?? (location.pathname.endsWith("/rows") ? showRows : showProposal);
  await Promise.all([show(content, identity), poll(statusIntervalMilliseconds, refreshStatus)]);
} catch (error) {
  if (error.status === undefined) {
    throw error;
  } else if (error.status !== 401) {
    replaceContent(content, element("p.banner.danger", error.message));
  } else if (identity) {
    sessionStorage.signInNotice = `Your session has ended: ${error.message}`;
    location.reload(); // The session has ended. A new document shows the sign-in form.
  } else {
    await showSignIn(content);
  }
}
