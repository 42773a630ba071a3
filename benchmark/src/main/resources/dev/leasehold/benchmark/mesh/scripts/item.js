import { defineObject } from "leasehold";

export default defineObject({ autoCreate: false, canReceive: () => false });
