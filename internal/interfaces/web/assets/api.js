// Calls the HTTP API with the session cookie.

import { element, replaceContent } from "./dom.js";

const requestTimeoutMilliseconds = 30_000;
const retryDelayMilliseconds = 1000;

export class APIError extends Error {
  constructor(status, detail) {
    super(detail);
    this.status = status;
  }
}

const pageHeaders = { "Pgland-Page": "1" };

// setShownPrincipal makes every later request fail if the browser's session is another person's.
export function setShownPrincipal(name) {
  pageHeaders["Pgland-Principal"] = encodeURIComponent(name);
}

// preserveNumber keeps the digits of a number in a payload that a double would change.
function preserveNumber(_key, value, context) {
  const isChanged = typeof value === "number" && context?.source && String(value) !== context.source;
  return isChanged ? JSON.rawJSON(context.source) : value;
}

// callAPI returns the response's JSON or text, or throws an APIError. An array in query repeats its parameter.
export async function callAPI(method, path, query = {}, headers = {}, requestBody = undefined) {
  const parameters = Object.entries(query).flatMap(([name, values]) => [values ?? []].flat().map((value) => [name, value]));
  let response, body;
  try {
    response = await fetch(`${path}?${new URLSearchParams(parameters)}`, {
      method,
      body: requestBody,
      headers: { ...pageHeaders, ...headers },
      signal: AbortSignal.timeout(requestTimeoutMilliseconds),
    });
    const text = await response.text();
    body = /json/.test(response.headers.get("Content-Type")) ? JSON.parse(text, preserveNumber) : text;
  } catch {
    throw new APIError(0, "The server did not answer.");
  }
  if (!response.ok) {
    throw new APIError(response.status, [body?.detail ?? `The server answered with status ${response.status}.`, response.status !== 401 && body?.hint].filter(Boolean).join("\n"));
  }
  return body;
}

export function isTransient(error) {
  return error.status === 0 || error.status >= 500;
}

function sleep(milliseconds) {
  return new Promise((resolve) => setTimeout(resolve, milliseconds));
}

// A hidden tab does not poll, because a browser has only six connections per server.
async function waitUntilVisible() {
  while (document.hidden) {
    await new Promise((resolve) => document.addEventListener("visibilitychange", resolve, { once: true }));
  }
}

// transientErrors has the latest error of each operation that is being retried.
const transientErrors = new Map();

function showTransientErrors() {
  const [error] = transientErrors.values();
  replaceContent(document.getElementById("connection"),
    error && element("p.banner.danger", `This page may be out of date, and is retrying: ${error.message}`));
}

// retryTransient calls operation until it succeeds or fails permanently.
export async function retryTransient(operation) {
  try {
    for (;;) {
      try {
        return await operation();
      } catch (error) {
        if (!isTransient(error)) {
          throw error;
        }
        transientErrors.set(operation, error);
        showTransientErrors();
        await sleep(retryDelayMilliseconds);
      }
    }
  } finally {
    transientErrors.delete(operation);
    showTransientErrors();
  }
}

// poll calls refresh repeatedly, until that returns false.
export async function poll(intervalMilliseconds, refresh) {
  while ((await retryTransient(refresh)) !== false) {
    await sleep(intervalMilliseconds);
    await waitUntilVisible();
  }
}
