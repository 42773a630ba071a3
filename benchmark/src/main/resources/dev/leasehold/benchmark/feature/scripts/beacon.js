// The receiver of the width benchmark's signals. It has no frames, so its view follows each signal at once.
import { defineObject } from "leasehold";

export default defineObject({
  init: () => ({}),
  initVolatile: () => ({ length: 0 }),
  methods: {
    open() {},
  },
  signals: {
    addText(ctx, { text }) {
      ctx.volatile.length += text.length;
    },
  },
  views: {
    signaled: (ctx) => ({ length: ctx.volatile.length }),
  },
});
