import { execFileSync } from "node:child_process";
import { chromium } from "playwright-core";

/** Starts the browser named by CHROMIUM, or else the `chromium` on PATH. */
export function launchBrowser() {
  const executablePath =
    process.env.CHROMIUM ?? execFileSync("sh", ["-c", "command -v chromium"], { encoding: "utf8" }).trim();
  return chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic", "--disable-sync"] });
}
