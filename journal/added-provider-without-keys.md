# A provider's new entry had no keys for up to a minute

**Found by** a model testing clients.

**Symptom.** An operator added a provider's new URL and removed the old one. The provider then failed, and new tokens got `unavailable`.

**Cause.** The old entry verified every token, so none caused a fetch for the new one.

**Fix.** A worker fetches the keys of an entry as soon as it is added beside another.

**Cost.** One fetch per worker and entry.

**Test.** `IdentityProviderTest.fetchesKeysOfSecondEntryWhenItIsAdded`.
