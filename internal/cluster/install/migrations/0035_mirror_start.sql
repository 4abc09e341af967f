-- The transaction that last started the job's mirror. The guard compares it, as its caller's snapshot sees it, with that of the swap.
ALTER TABLE pgland_shadow.jobs ADD mirror_start_id bigint;
