// tsc fails here if the implementation does not match the published declarations.
import { LeaseholdClient } from "../src/client.js";
import { LeaseholdError, refuse, RefusedError } from "../src/errors.js";
import type * as Declared from "../src/index.js";

export default { LeaseholdClient, LeaseholdError, refuse, RefusedError } satisfies typeof Declared;
