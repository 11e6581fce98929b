// A cluster of real processes and a page in Chromium, which the tests of one file share in order.
import assert from 'node:assert/strict';
import {existsSync, mkdtempSync, readFileSync, rmSync} from 'node:fs';
import {tmpdir} from 'node:os';
import {join} from 'node:path';
import {after} from 'node:test';
import {fileURLToPath} from 'node:url';
import {launchChromium} from '../players/harness/browser.js';
import {startProcess, waitUntil} from '../players/harness/processes.js';

export const binary = process.env.SPARECAST_BINARY ?? fileURLToPath(new URL('../../bin/sparecast', import.meta.url));
export const timeoutSeconds = 90;
const sizes = {desktop: {width: 1400, height: 1200}, phone: {width: 375, height: 1200}};

/** Checks that nothing overflows at either width. With SCREENSHOT_DIRECTORY, it saves both views there. */
export async function checkLayout(page, name) {
  for (const sizeName of ['phone', 'desktop']) {
    await page.setViewportSize(sizes[sizeName]);
    if (process.env.SCREENSHOT_DIRECTORY) {
      await page.screenshot({path: join(process.env.SCREENSHOT_DIRECTORY, `${name}-${sizeName}.png`), fullPage: await page.locator('dialog[open]').count() === 0});
    }
    const overflowing = await page.locator('html, dialog[open], #channels').evaluateAll((elements) =>
      elements.filter((element) => element.scrollWidth > element.clientWidth).map((element) => element.id || element.localName));
    assert.deepEqual(overflowing, [], `${name} at ${sizeName} width`);
  }
}

/** @param {string[]} devArguments */
export async function startSession(devArguments) {
  const directory = mkdtempSync(join(tmpdir(), 'sparecast-dashboard-'));
  const manifestPath = join(directory, 'cluster/cluster.json');
  const dev = startProcess([binary, 'dev', '--base-port', '0', '--data-dir', join(directory, 'cluster'), ...devArguments], join(directory, 'dev.log'));
  const browser = await launchChromium();
  after(async () => {
    await browser.close();
    dev.kill('SIGTERM');
    await dev.exited;
    rmSync(directory, {recursive: true});
  });
  await waitUntil('the cluster is ready', timeoutSeconds, () => existsSync(manifestPath));
  const manifest = JSON.parse(readFileSync(manifestPath));
  const baseURL = manifest.servers[0].url;
  const page = await browser.newPage({viewport: sizes.desktop});
  const pageErrors = [];
  page.setDefaultTimeout(timeoutSeconds * 1000);
  page.on('pageerror', (error) => pageErrors.push(error.message));
  // Violations of the content security policy are console errors. The tests provoke failed requests.
  page.on('console', (message) => message.type() === 'error' && !message.text().startsWith('Failed to load resource') && pageErrors.push(message.text()));
  page.on('request', (request) => (!request.url().replace(/^blob:/, '').startsWith(baseURL) || request.url().includes(manifest.admin_token)) && pageErrors.push(`request to ${request.url()}`));
  async function callAPI(method, path, body) {
    const response = await fetch(baseURL + path, {method, body: JSON.stringify(body), headers: {Authorization: `Bearer ${manifest.admin_token}`}});
    const result = response.status === 204 ? {} : await response.json();
    assert.ok(response.ok, `${method} ${path}: ${result.error}`);
    return result;
  }
  async function drainServer(name) {
    await callAPI('POST', `/v1/servers/${name}/drain`);
    await waitUntil(`${name} has no shard`, timeoutSeconds, async () => (await callAPI('GET', '/v1/status')).servers.find((server) => server.name === name).shard_count === 0);
  }
  return {
    directory, manifest, baseURL, page, pageErrors, callAPI, drainServer,
    waitForText: (selector, hasText) => page.locator(selector, {hasText}).first().waitFor(),
    checkLayout: (name) => checkLayout(page, name),
  };
}
