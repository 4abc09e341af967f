# Browser tests failed at random

Found by CI, and explained by an independent model tester.

**Symptom.** "Could not find node with given id", in a click.

**Cause.** chromedp finds a node, scrolls to it and clicks it in separate calls. The page replaces its elements whenever a poll returns.

**Fix.** One script finds the element, tests that it is enabled and not covered, and clicks it. No test function keeps a node ID.

**Cost.** The clicks are synthetic events. The script's hit test replaces the browser's.

**Test.** Every browser test in `internal/interfaces/web`.
