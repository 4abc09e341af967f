# Three clients broke their documented contracts

An independent model tester found them.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A repeated push job exited with 0 while its rehearsal was about to fail. | It did not wait for a revision that it reused. | It polls until the rehearsal ends. | `TestPipelineExampleLandsTheLastPushOnce` |
| MCP's `list_rows` returned 127 kB. | A single row was shortened and not measured again. | It omits columns, unchanged ones first, and counts them. | `TestWideRowFitsInAResult` |
| `explain --json` printed Markdown. | It bypassed `printResult`. | It prints `reason` and `text`. | `lint.txtar` |

The cost was not measured.
