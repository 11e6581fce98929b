// The watch page, from before a broadcast to its end.
import assert from 'node:assert/strict';
import {join} from 'node:path';
import test from 'node:test';
import {launchChromium} from './harness/browser.js';
import {Cluster} from './harness/cluster.js';
import {ladder, ladderArguments, slowWorker, source} from './harness/ladder.js';
import {createCaseDirectory, prepareSource} from './harness/source.js';

test('the watch page names the rendition that is playing', async (t) => {
  const path = await prepareSource({...source, keyframeInterval: 60});
  const cluster = new Cluster(createCaseDirectory('watch'));
  t.after(() => cluster.stop());
  await cluster.start(ladderArguments);
  for (let count = 0; count < 4; count++) cluster.addWorker(slowWorker);
  const browser = await launchChromium();
  t.after(() => browser.close());
  const page = await browser.newPage();
  const errors = [];
  page.on('pageerror', (error) => errors.push(error.message));
  page.on('console', (message) => message.text().includes('Content Security Policy') && errors.push(message.text()));
  const waitForText = (text) => page.getByText(text).waitFor({timeout: 90_000});

  await page.goto(cluster.getWatchURL());
  await waitForText('Offline');
  const broadcaster = cluster.startBroadcaster(path);
  await waitForText(/^Live$/);
  await page.getByLabel('Quality').selectOption({label: ladder[2].name});
  await waitForText('Playing 144p30 (256×144)');

  while (cluster.workers.length > 1) cluster.removeWorker('SIGTERM');
  await waitForText('Playing 72p30 (128×72) instead of 144p30: encoders are in short supply');
  await page.screenshot({path: join(cluster.directory, 'fallback.png')});

  broadcaster.kill('SIGINT');
  await waitForText('Offline');
  assert.deepEqual(errors, []);
});
