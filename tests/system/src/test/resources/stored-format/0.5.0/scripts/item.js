import { defineObject } from "leasehold";

export default defineObject({ init: () => ({}) });
