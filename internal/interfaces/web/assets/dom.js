// Builds DOM nodes. A string child always becomes a text node, so no caller can
// turn a user's text into markup.

const svgNamespace = "http://www.w3.org/2000/svg";
const svgTags = new Set(["svg", "line", "circle", "text", "title"]);

// Characters that are invisible or reorder their neighbours, apart from tab and line feed.
const invisiblePattern = /((?![\t\n])[\p{Cc}\p{Cf}\p{Zl}\p{Zp}\p{Default_Ignorable_Code_Point}])/u;

function formatCodePoint(character) {
  return "U+" + character.codePointAt(0).toString(16).toUpperCase().padStart(4, "0");
}

// showOuterSpaces returns a value with the spaces at its ends made visible.
export function showOuterSpaces(text) {
  const start = text.search(/[^ ]|$/);
  let end = text.length;
  while (end > start && text[end - 1] === " ") {
    end--;
  }
  const createMark = (count) => count > 0 && element("span.code-point", formatCodePoint(" "), count > 1 && ` × ${count}`);
  return [createMark(start), text.slice(start, end), createMark(text.length - end)];
}

// escapeText replaces invisible characters where markup is not possible.
export function escapeText(text) {
  return text.split(invisiblePattern).map((part, index) => (index % 2 ? `[${formatCodePoint(part)}]` : part)).join("");
}

function appendChildren(parent, children) {
  for (const child of children.flat(Infinity)) {
    if (child instanceof Node) {
      parent.append(child);
    } else if (child !== undefined && child !== null && child !== false) {
      String(child).split(invisiblePattern).forEach((part, index) => {
        parent.append(index % 2 ? element("span.code-point", formatCodePoint(part)) : part);
      });
    }
  }
  return parent;
}

// element creates a node from a selector such as "td.number", optional attributes,
// and children. A function as an attribute's value is a listener for that event.
export function element(selector, ...children) {
  const [tag, ...classNames] = selector.replace(/^svg:/, "").split(".");
  const isSVG = svgTags.has(tag) || selector.startsWith("svg:");
  const node = isSVG ? document.createElementNS(svgNamespace, tag) : document.createElement(tag);
  node.classList.add(...classNames);
  if (children[0]?.constructor === Object) {
    for (const [name, value] of Object.entries(children.shift())) {
      if (typeof value === "function") {
        node.addEventListener(name, value);
      } else if (value !== undefined && value !== false) {
        node.setAttribute(name, value);
      }
    }
  }
  return appendChildren(node, children);
}

// replaceContent replaces the children of container. If the new content is equal
// it does nothing, which keeps the focus and the selection during polling. Otherwise
// the focus moves to the new element with the same id or link.
export function replaceContent(container, ...children) {
  const next = appendChildren(container.cloneNode(false), children);
  if (!next.isEqualNode(container)) {
    const focusKey = container.contains(document.activeElement) && getFocusKey(document.activeElement);
    container.replaceChildren(...next.childNodes);
    [...container.querySelectorAll("a, button")].find((node) => getFocusKey(node) === focusKey)?.focus({ preventScroll: true });
  }
}

function getFocusKey(node) {
  return node.id || node.getAttribute("href") || JSON.stringify(node.dataset);
}

// createFilterForm edits query parameters of the page. Each field is a name, a label and, for a list, its choices.
export function createFilterForm(fields) {
  const query = new URLSearchParams(location.search);
  const createField = ([name, label, choices]) => (choices
    ? element("select", { name, "aria-label": label }, element("option", { value: "" }, label),
      choices.map((choice) => element("option", { selected: choice === query.get(name) && "" }, choice)))
    : element("input", { name, type: "search", placeholder: label, "aria-label": label, value: query.get(name) ?? "" }));
  const applyFilter = (event) => {
    event.preventDefault();
    location.search = new URLSearchParams([...new FormData(event.currentTarget)].map(([name, value]) => [name, value.trim()]).filter(([, value]) => value));
  };
  return element("form.filter", { role: "search", submit: applyFilter }, fields.map(createField), element("button", { id: "search" }, "Search"));
}

// createCard returns a titled section. heading is any content.
export function createCard(heading, ...children) {
  return element("section.card", element("h2", heading), children);
}

// createTable returns a table of tr elements. A heading that ends with # is that of a numeric column.
export function createTable(headings, rows, emptyText) {
  if (rows.length === 0) {
    return element("p.empty", emptyText);
  }
  const cells = headings.map((heading) => element(heading.endsWith("#") ? "th.number" : "th", heading.replace(/#$/, "")));
  return element("div.scroll", element("table", element("thead", element("tr", cells)), element("tbody", rows)));
}

// createBadge returns a label. tone is neutral, active, success, warning or danger.
export function createBadge(tone, text) {
  return element(`span.badge.${tone}`, text);
}

export function createProposalLink(id, text = id) {
  return element("a", { href: `/proposals/${encodeURIComponent(id)}` }, text);
}

// createPageLinks links to the first page and the next one of a list whose
// position is the query parameter with this name.
export function createPageLinks(name, nextValue) {
  const query = new URLSearchParams(location.search);
  const createLink = (text, value) => {
    const target = new URLSearchParams(query);
    value ? target.set(name, value) : target.delete(name);
    return element("a", { href: `${location.pathname}?${target}` }, text);
  };
  const links = [query.has(name) && createLink("First page"), Boolean(nextValue) && createLink("Next page", nextValue)];
  return links.some(Boolean) && element("p.page-links", links);
}

export function setPageTitle(title) {
  document.title = `${escapeText(title)} · pgland`;
}

// confirmAction asks for confirmation in a modal dialog, and then runs action. The
// dialog stays open, with the error, if action fails. It returns a function that replaces its text and its label.
export function confirmAction({ title, text, label, tone = "primary", input, action }) {
  const errorText = element("p.error", { role: "alert" });
  // Once the request is sent, closing the dialog would not take it back.
  let isRunning = false;
  const setRunning = (value) => {
    isRunning = value;
    dialog.querySelectorAll("button").forEach((button) => { button.disabled = value; });
  };
  const runAction = async () => {
    setRunning(true);
    try {
      await action();
      dialog.close();
      document.getElementById("status")?.focus({ preventScroll: true }); // The action can remove its own button.
    } catch (error) {
      const isOutcomeUnknown = error.status === 0 || error.status >= 500;
      replaceContent(errorText, error.message, isOutcomeUnknown && " The action may have taken effect. It is safe to repeat it.");
      setRunning(false);
    }
  };
  const textNode = element("p", { "aria-live": "polite" }, text);
  const button = element(`button.${tone}`, { id: "confirm", click: runAction }, label);
  const dialog = element("dialog", { close: () => dialog.remove(), cancel: (event) => isRunning && event.preventDefault(), "aria-label": title },
    element("h2", title), textNode, input, errorText,
    element("div.actions",
      element("button", { click: () => dialog.close() }, "Back"),
      button));
  document.body.append(dialog);
  dialog.showModal();
  return (next) => {
    replaceContent(textNode, next.text);
    replaceContent(button, next.label);
  };
}
