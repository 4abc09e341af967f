// Submits and lands a proposal with the generated client, and prints what it observed.

import { Api } from "./Api";

declare const process: { env: Record<string, string> };

async function landProposal() {
  const { v1: api } = new Api({ baseUrl: process.env.PGLAND_URL.split(",")[0], baseApiParams: { headers: { Authorization: `Bearer ${process.env.PGLAND_TOKEN}` } } });
  const submit = (source: string, key: string) => api.submitProposal(source, { change: "credit", set: ["amount=5", "id=1"] }, { headers: { "Idempotency-Key": key } });
  let { data: proposal } = await submit("UPDATE accounts SET balance = balance + :amount WHERE id = :id;", "first");
  await api.landProposal(proposal.id);
  while (!proposal.verdict) {
    proposal = (await api.getProposal(proposal.id, { version: proposal.version, wait_ms: 5000 })).data;
  }
  const { data: page } = await api.listRows(proposal.id);
  const errorCode = await submit("UPDAT", "second").catch((response) => response.error.code);
  console.log(proposal.state, page.rows?.[0].after?.balance, errorCode);
}

landProposal().catch((response) => console.log(response.error ?? response));
