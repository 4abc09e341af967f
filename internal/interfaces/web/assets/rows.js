// Every row that a proposal wrote, with a lookup by key and a CSV download.

import { callAPI, retryTransient } from "./api.js";
import { createCard, createFilterForm, createPageLinks, createProposalLink, element, replaceContent, setPageTitle } from "./dom.js";
import { createSampleTable } from "./result.js";

function createDownloadButton(id, filter, errorText) {
  const download = async () => {
    try {
      const file = await callAPI("GET", `/v1/proposals/${id}/rows.csv`, filter);
      // The byte order mark makes a spreadsheet read the file as UTF-8.
      const url = URL.createObjectURL(new Blob(["\ufeff", file], { type: "text/csv" }));
      element("a", { href: url, download: `${id}.csv` }).click();
      URL.revokeObjectURL(url);
    } catch (error) {
      replaceContent(errorText, error.message);
    }
  };
  return element("button", { id: "download", click: download }, "Download CSV");
}

export async function showRows(content) {
  setPageTitle("Rows");
  const id = location.pathname.split("/")[2];
  const query = new URLSearchParams(location.search);
  const filter = { table: query.get("table"), key: query.get("key") };
  const errorText = element("p.error", { role: "alert" });
  const list = element("div");
  replaceContent(content,
    element("div.heading", element("h1", "Rows of proposal ", createProposalLink(id)), createDownloadButton(id, filter, errorText)),
    createFilterForm([["table", "Table"], ["key", "Key, such as 4, or column=value"]]), errorText, list);
  try {
    const page = await retryTransient(() => callAPI("GET", `/v1/proposals/${id}/rows`, { ...filter, cursor: query.get("cursor") }));
    replaceContent(list,
      page.stage === "rehearsal" && element("p.banner.neutral", "These rows are from the rehearsal on a branch. They do not show what was written on the primary."),
      page.hidden_tables?.map((table) => element("p.banner.warning", `The rows of ${table} are left out, because your role cannot read all of them.`)),
      Object.entries(page.hidden_columns ?? {}).map(([table, columns]) => element("p.banner.neutral", `Hidden from your role in ${table}: ${columns.join(", ")}`)),
      Object.entries(page.columns).map(([table, columns]) => createCard([element("code", table), element("span.subtitle", `in the ${page.stage}`)],
        createSampleTable({ columns, samples: page.rows.filter((row) => row.table === table) }))),
      page.rows.length === 0 && element("p.empty", "No written row has this key. To search another column, type column=value."),
      createPageLinks("cursor", page.next_cursor));
  } catch (error) {
    if (error.status !== 400) {
      throw error;
    }
    replaceContent(errorText, error.message);
  }
}
