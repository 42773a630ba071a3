# A second entry of an identity provider was never used

Found by a model testing clients and connectors. After an operator added a provider's new URL beside the old one, all tokens of
the new keys were refused.

**Cause.** Only the first entry with the issuer and audience was tried.

**Fix.** All such entries with the first one's subject prefix are tried, cached keys first. An entry with another prefix applies
once the earlier ones are removed, since a token must name the same player on every worker.

**Cost.** A token with an unknown key causes a fetch from each entry.

**Test.** `IdentityProviderTest.acceptsTokensOfEveryEntryOfAnIssuer`.
