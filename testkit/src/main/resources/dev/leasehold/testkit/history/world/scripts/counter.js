import { defineObject } from "leasehold";
import { counterDefinition } from "./lib/counting.js";

export default defineObject({ ...counterDefinition, tickIntervalMs: 500 });
