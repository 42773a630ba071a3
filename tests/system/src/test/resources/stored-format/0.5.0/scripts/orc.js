import { defineObject } from "leasehold";

export default defineObject({
  init: () => ({ hp: 0, mail: [] }),
  indexes: { byHp: (state) => [state.hp % 2 === 0, state.hp, "épée"] },
  methods: {
    setHp: (ctx, /** @type {number} */ hp) => (ctx.state.hp = hp),
    receiveMail: (ctx, /** @type {string} */ text) => ctx.state.mail.push(text),
    destroy: (ctx) => ctx.destroy(),
  },
});
