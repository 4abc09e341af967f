# `status` listed no problem while no rehearsal could start

**Found by** an independent model tester. The only branch host was full, or its `advertise_url` was wrong.

**Cause.** `status` read only the state of the host's replica.

**Fix.** A full host says so in its heartbeat's detail, and `status` asks the ready hosts for their health, all at once.

**Cost.** `status` makes one request to each ready host, and takes up to 1 s longer if none answers.

**Tests.** `TestStatusNamesABranchHostThatCannotServe` and `TestFullDiskQueuesRequests`.
