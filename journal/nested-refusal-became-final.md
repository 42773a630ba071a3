# A service turned a nested call's non-final refusal into a final one

**Found by** a model testing clients.

**Symptom.** A handler made a call with a supplied ID and let its error pass. The response was `refused`, although another attempt of that call could take effect.
With a generated ID, an operator's `method_disabled` still became `refused`, at which the purchase recipe gives up.

**Cause.** Both libraries tested only the class of the error.

**Fix.** A refusal with `retrySafe`, which no game rule has decided, becomes `script_error`, like any other exception.
So does `method_disabled`: a model testing this fix found that it has no `retrySafe` if a deeper call meets the disabled method, which lost a purchase of the recipe.

**Cost.** A service cannot refuse with that reason itself.

**Test.** `queue-consumer.test.js` and `RetryTest.respondsWithNestedRefusalOnlyIfItIsFinal`.
