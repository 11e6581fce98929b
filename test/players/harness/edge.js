// Runs nginx with the shipped edge configuration, changing only addresses, paths and the secret.
import {mkdtempSync, readFileSync, rmSync, writeFileSync} from 'node:fs';
import {tmpdir, userInfo} from 'node:os';
import {join} from 'node:path';
import {repositoryDirectory} from './cluster.js';
import {findFreeAddress, killProcess, startProcess, waitUntil} from './processes.js';

export const originSecret = 'secret-of-the-test-edge';

/** Starts an edge before three origins. */
export async function startEdge(originURLs, logDirectory) {
  const directory = mkdtempSync(join(tmpdir(), 'sparecast-edge-'));
  const address = await findFreeAddress();
  const site = readFileSync(join(repositoryDirectory, 'deploy/nginx/sparecast.conf'), 'utf8')
    .replace(/127\.0\.0\.1:820(\d)/g, (_, number) => new URL(originURLs[number - 1]).host)
    .replace('listen 8080', `listen ${address}`)
    .replaceAll('127.0.0.1:8079', await findFreeAddress())
    .replace('replace-with-the-origin-secret', originSecret)
    .replaceAll('/var/lib/nginx', directory)
    .replaceAll('/var/log/nginx', logDirectory);
  const temporaryPaths = ['client_body', 'proxy', 'fastcgi', 'uwsgi', 'scgi'].map((name) => `${name}_temp_path ${directory}/${name};`).join('\n');
  writeFileSync(join(directory, 'nginx.conf'), `
    daemon off; worker_processes 2; pid ${directory}/pid; ${process.getuid() === 0 ? `user ${userInfo().username};` : ''}
    events {}
    http { access_log ${logDirectory}/access.log; sendfile on; ${temporaryPaths}\n${site} }`);
  const child = startProcess(['nginx', '-e', 'stderr', '-c', join(directory, 'nginx.conf')], join(logDirectory, 'nginx.log'),
    {environment: {PATH: `${process.env.PATH}:/usr/sbin`}});
  const url = `http://${address}`;
  await waitUntil('nginx answers', 30, () => fetch(url).catch(() => false));
  const stop = async () => {
    await killProcess(child);
    rmSync(directory, {recursive: true, force: true, maxRetries: 3});
  };
  return {url, stop};
}
