# Keeping an identity provider's keys

Version: 0.3.0.

Nimbus's caching key source fetched only when a new token arrived, and did not say which key had verified it. A cached token
thus outlived its withdrawn key. Its rate limit also answered at once, so tokens of a retired key could use up the fetches and
make a new key's token fail with a final 401.

| Option | Result |
|---|---|
| Answer `unavailable` while rate-limited | A client with a bad token would retry until its timeout |
| Verify every cached token again after each fetch | One signature check per connection and minute |
| Remember the key's `kid` | A provider can omit or reuse it |
| Remember the key's RFC 7638 thumbprint, and refuse a signature only after a fetch that began later | Chosen. A request costs one set lookup, and a refusal waits up to 0.5 s for a fetch that all waiters share |

Nimbus still fetches, parses, matches and verifies. Its standard key selector requires a header's `x5t#S256` in the key too,
which is optional there, so the matcher omits it. Its parser turns a numeric `sub` beyond 64 bits into a rounded string; such
tokens are refused, and smaller integers keep working.
