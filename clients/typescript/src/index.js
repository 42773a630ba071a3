export { LeaseholdClient } from "./client.js";
export { LeaseholdError, refuse, RefusedError } from "./errors.js";
