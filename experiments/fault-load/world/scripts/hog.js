// Allocates until its turn is stopped, so that the worker announces a pause and forces a collection.
import { defineObject } from "leasehold";

export default defineObject({
  init: () => ({}),
  methods: {
    fillHeap() {
      for (const arrays = []; ; ) arrays.push(new Uint8Array(200_000));
    },
  },
});
