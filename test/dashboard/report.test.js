// The HTML report of a simulation.
import assert from 'node:assert/strict';
import {mkdtempSync, rmSync} from 'node:fs';
import {tmpdir} from 'node:os';
import {join} from 'node:path';
import {test} from 'node:test';
import {fileURLToPath, pathToFileURL} from 'node:url';
import {launchChromium} from '../players/harness/browser.js';
import {runProgram} from '../players/harness/processes.js';
import {binary, checkLayout} from './session.js';

test('the report lists the events, and fits a phone', async (t) => {
  const directory = mkdtempSync(join(tmpdir(), 'sparecast-report-'));
  const browser = await launchChromium();
  t.after(() => browser.close().then(() => rmSync(directory, {recursive: true})));
  const reportPath = join(directory, 'report.html');
  await runProgram(binary, ['sim', fileURLToPath(new URL('../../scenarios/preempt-half.yaml', import.meta.url)), '--scale', '0.02', '--html', reportPath]);
  const page = await browser.newPage();
  await page.goto(pathToFileURL(reportPath).href);
  assert.match(await page.locator('ol').innerText(), /At 40 s: kill 50% of runners/);
  await checkLayout(page, 'report');
});
