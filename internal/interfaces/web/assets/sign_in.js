// The sign-in form. It keeps the path and the query, so a link to a proposal survives it.

import { callAPI, retryTransient } from "./api.js";
import { element, replaceContent, setPageTitle } from "./dom.js";

const oidcErrors = new Map([
  ["provider", "The identity provider did not confirm the sign-in. The server's log has the cause."],
  ["state", "The sign-in has expired, or was started in another browser. Try again."],
  ["unverified", "The identity provider has not verified your email address."],
  ["unknown", "Your email address has no access. An administrator grants it with: pgland token create EMAIL --oidc"],
  ["unavailable", "The database is unavailable. Try again."],
]);

export async function showSignIn(content) {
  setPageTitle("Sign in");
  const methods = await retryTransient(() => callAPI("GET", "/session/methods"));
  const target = new URL(location);
  const errorText = element("p.error", { role: "alert" }, oidcErrors.get(target.searchParams.get("sign_in_error")) ?? sessionStorage.signInNotice);
  delete sessionStorage.signInNotice;
  target.searchParams.delete("sign_in_error");
  const input = element("input", { id: "token", type: "password", required: "", pattern: "\\s*[!-~]+\\s*", autocomplete: "current-password" });
  const signIn = async (event) => {
    event.preventDefault();
    try {
      await callAPI("POST", "/session", {}, { Authorization: `Bearer ${input.value.trim()}` });
      location.replace(target.pathname + target.search);
    } catch (error) {
      replaceContent(errorText, error.message);
    }
  };
  replaceContent(content, element("form.card.sign-in", { submit: signIn },
    element("h1", "Sign in"),
    errorText,
    methods.oidc_url && [
      element("a.button.primary", { id: "oidc", href: `${methods.oidc_url}?${new URLSearchParams({ return: target.pathname + target.search })}` }, "Use single sign-on"),
      element("p.muted.separator", "or"),
    ],
    element("label", { for: "token" }, "Token"), input,
    element(methods.oidc_url ? "button" : "button.primary", { id: "sign-in" }, "Sign in with token"),
    element("p.muted", "Tokens come from ", element("code", "pgland token create"), ".")));
}
