export { LeaseholdClient } from "./client.js";
export { LeaseholdError, RefusedError } from "./errors.js";
