// Operates the example game's page.

/** Opens a tab in `browserContext`, and enters `name` if one is given. */
export async function openGame(browserContext, url, name) {
  const page = await browserContext.newPage();
  const submitText = async (label, text) => {
    await page.getByLabel(label).fill(text);
    await page.keyboard.press("Enter");
  };
  const waitForText = async (selector, hasText) => {
    try {
      await page.locator(selector, { hasText }).first().waitFor();
    } catch (cause) {
      throw new Error(`"${hasText}" is not in ${selector} of:\n${await page.innerText("body")}`, { cause });
    }
  };
  const runCommand = async (line, expectedText) => {
    await submitText("Command", line);
    await waitForText("#log", expectedText);
  };
  const enterName = async (text) => {
    await submitText("What is your name?", text);
    // A second submission during the join must have no effect.
    await page.keyboard.press("Enter");
    await waitForText("#log", "Type help");
  };
  await page.goto(url);
  if (name) await enterName(name);
  return { page, submitText, waitForText, runCommand, enterName };
}
