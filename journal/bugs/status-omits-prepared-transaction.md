# Status omitted a prepared transaction that held the gate

Found by an independent model tester.

## How it showed

Beside an unresolved `PREPARE TRANSACTION` on an unrelated table, a landing that needed the gate was refused as if its rows were busy. `status` listed no problem.

## Cause

The gate's deferred trigger fires at `PREPARE TRANSACTION`, and the transaction keeps the lock. That is necessary, but nothing reported it.

## Fix

`status` and `doctor` name the oldest prepared transaction that has held the gate for over 5 seconds. The refusal's hint does not mention it.

## Cost

One more query for each request of the status.

## Test

`TestStatusNamesAPreparedTransactionThatHoldsTheGate` in internal/interfaces/api.
