# A worker with a slow clock answered no player

Two models, testing the core and the clients, ran a worker whose clock was over 10 minutes behind. It stayed ready. Calls through
it got `call_id_expired`, and players with session hooks got no response at all.

## Cause

Only executors corrected their clock by the store's. The gateway dated call IDs, `serverTime` and tokens by the local one. A
session whose `open` was refused was tried again for ever, and its requests waited meanwhile.

## Fix

The gateway, the token routes, deployments and imports use the executors' corrected clock. Independently, requests fail with
`gateway_unavailable` once attempts to open their session have had no result for 10 s, so clients try another worker.

## Cost

None measured.

## Test

`WebSocketApiTest.usesClusterTimeForCallIdsAndTokens` and `SessionTimeoutTest`.
