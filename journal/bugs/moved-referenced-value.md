# Children were deleted although their referenced value had moved to a kept parent

**Found by** an independent model tester, with a deferred `ON DELETE CASCADE` key on a unique column other than the primary key.

**Cause.** Children were repaired only if a parent's key changed between deleted and kept.

**Fix.** The rewrite of cascades as joins with a derived table had already removed the cause: that table has the referenced columns, and its log has their old and new values. The tester's script passes on it. Only the test is new, so it was not seen to fail.

**Test.** `TestChildrenFollowAReferencedValueToAKeptParent`.
