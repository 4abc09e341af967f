# A fence's timeout hid a refusal

A purge of 674,400 rows timed out in every fence while "waiting for the change feed", and had no verdict after a minute.
The first guesses were the feed's lag and the evaluation of its condition on new rows. Each took under 1 ms.

The rehearsal had stored only some of the deleted rows, and a capture by statement has no row ages, so hundreds of thousands of deletes counted as possible overwrites.
That refusal leads to one more attempt with row ages. But summarizing the violations took 142 ms inside the fence, so the watchdog's timeout replaced it.

The summary is now computed with the comparison, before the fence, and reused unless the fence adds or removes a violation. The purge then landed in its second attempt,
with a fence of 5 ms, in one run. No test measures that time.
