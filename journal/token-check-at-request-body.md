# A removed key's token still ran a request

A model testing the clients sent only the head of `POST /v1/admin/tokens`, removed the token's key, and sent the body 20 s later.
The response was a working admin token.

## Cause

The token was checked when the head arrived, and the body may follow up to 120 s later.

## Fix

Every HTTP route that uses the token checks its expiry and key again when the body is complete, just before it acts. WebSocket
requests already did.

## Cost

One more lookup per request. A token that expires during an upload gets 401.

## Test

`HttpApiTest.checksTokenAgainWhenBodyArrives`.
